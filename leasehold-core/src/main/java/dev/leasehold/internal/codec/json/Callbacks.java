package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFilter;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityInfo;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonIncludeProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.type.WritableTypeId;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonPOJOBuilder;
import com.fasterxml.jackson.databind.deser.BasicDeserializerFactory;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.BuilderBasedDeserializer;
import com.fasterxml.jackson.databind.deser.DeserializerFactory;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.BeanAsArrayBuilderDeserializer;
import com.fasterxml.jackson.databind.deser.std.DelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BasicSerializerFactory;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.ContextualSerializer;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.ResolvableSerializer;
import com.fasterxml.jackson.databind.ser.SerializerFactory;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.util.ClassUtil;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.annotation.Annotation;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands the objects inside a converted leaf back to their shapes. So an item in a module's
 * collection, or one that a serializer passes to Jackson, is held to the same rules as any other.
 */
final class Callbacks {
  /** The {@link Encoding} or {@link Decoding} that has called Jackson. */
  private static final ThreadLocal<Object> CALLER = new ThreadLocal<>();

  /** These make Jackson treat a class otherwise in one field than it does elsewhere. */
  private static final List<Class<? extends Annotation>> VARIANTS =
      List.of(
          JsonIgnoreProperties.class,
          JsonIncludeProperties.class,
          JsonFormat.class,
          JsonIdentityInfo.class,
          JsonFilter.class);

  private Callbacks() {}

  /** Notes who calls Jackson on this thread, and returns who did before. */
  static @Nullable Object enter(@Nullable Object caller) {
    Object outer = CALLER.get();
    CALLER.set(caller);
    return outer;
  }

  /** Jackson runs the last modifier first. These must see what all others have made. */
  static SerializerFactory addTo(SerializerFactory factory, MapperBinding binding) {
    SerializerFactory changed = factory.withSerializerModifier(new Writers(binding));
    if (factory instanceof BasicSerializerFactory basic) {
      for (BeanSerializerModifier other :
          reversed(basic.getFactoryConfig().serializerModifiers())) {
        changed = changed.withSerializerModifier(other);
      }
    }
    return changed;
  }

  static DeserializerFactory addTo(DeserializerFactory factory, MapperBinding binding) {
    DeserializerFactory changed = factory.withDeserializerModifier(new Readers(binding));
    if (factory instanceof BasicDeserializerFactory basic) {
      for (BeanDeserializerModifier other :
          reversed(basic.getFactoryConfig().deserializerModifiers())) {
        changed = changed.withDeserializerModifier(other);
      }
    }
    return changed;
  }

  private static <T> Deque<T> reversed(Iterable<T> all) {
    Deque<T> reversed = new ArrayDeque<>();
    all.forEach(reversed::push);
    return reversed;
  }

  static boolean isVariant(@Nullable BeanProperty property) {
    return property != null && VARIANTS.stream().anyMatch(a -> property.getAnnotation(a) != null);
  }

  static JsonSerializer<?> plain(JsonSerializer<?> serializer) {
    return serializer instanceof Writing wrapper ? wrapper.plain : serializer;
  }

  static JsonDeserializer<?> plain(JsonDeserializer<?> deserializer) {
    return deserializer instanceof Reading wrapper ? wrapper.getDelegatee() : deserializer;
  }

  private static boolean mayHaveShape(Class<?> type) {
    return Structure.of(type).kind == Structure.Kind.OBJECT
        && !ClassUtil.isNonStaticInnerClass(type);
  }

  private static final class Writers extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;
    private final transient MapperBinding binding;

    Writers(MapperBinding binding) {
      this.binding = binding;
    }

    @Override
    public List<BeanPropertyWriter> changeProperties(
        SerializationConfig config, BeanDescription bean, List<BeanPropertyWriter> writers) {
      List<BeanPropertyWriter> all = new ArrayList<>(writers);
      all.replaceAll(writer -> StoredMarks.applyTo(writer, bean));
      return all;
    }

    @Override
    public JsonSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription bean, JsonSerializer<?> given) {
      return given instanceof BeanSerializerBase plain && mayHaveShape(bean.getBeanClass())
          ? new Writing(binding, bean.getType(), plain, true)
          : given;
    }
  }

  private static final class Readers extends BeanDeserializerModifier {
    private static final long serialVersionUID = 1;
    private final transient MapperBinding binding;

    Readers(MapperBinding binding) {
      this.binding = binding;
    }

    @Override
    public BeanDeserializerBuilder updateBuilder(
        DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
      OwningInstantiator.addTo(builder, bean, binding);
      return builder;
    }

    @Override
    public JsonDeserializer<?> modifyDeserializer(
        DeserializationConfig config, BeanDescription bean, JsonDeserializer<?> given) {
      if (!(given instanceof BeanDeserializerBase plain) || !mayHaveShape(bean.getBeanClass())) {
        return given;
      }
      List<SettableBeanProperty> declared = new ArrayList<>();
      plain.properties().forEachRemaining(declared::add);
      return new Reading(binding, bean, declared, plain, true);
    }
  }

  private static final class Writing extends JsonSerializer<Object>
      implements ContextualSerializer, ResolvableSerializer {
    private final MapperBinding binding;
    private final JavaType type;
    private final BeanSerializerBase plain;
    private final boolean isUsual;

    Writing(MapperBinding binding, JavaType type, BeanSerializerBase plain, boolean isUsual) {
      this.binding = binding;
      this.type = type;
      this.plain = plain;
      this.isUsual = isUsual;
    }

    @Override
    public void serialize(Object value, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      if (!write(value, json, provider, null)) {
        plain.serialize(value, json, provider);
      }
    }

    @Override
    public void serializeWithType(
        Object value, JsonGenerator json, SerializerProvider provider, TypeSerializer ids)
        throws IOException {
      if (!write(value, json, provider, ids)) {
        plain.serializeWithType(value, json, provider, ids);
      }
    }

    private boolean write(
        Object value, JsonGenerator json, SerializerProvider provider, @Nullable TypeSerializer ids)
        throws IOException {
      if (!(CALLER.get() instanceof Encoding out) || !out.binding.equals(binding)) {
        return false;
      }
      Deque<Node> echoes = out.echoes.isEmpty() ? null : out.echoes.get(value);
      if (echoes != null && !echoes.isEmpty()) {
        echo(echoes.remove(), value, json, ids);
        return true;
      }
      ObjectShape shape = isUsual ? binding.objectShape(type) : null;
      if (shape != null && ids == null) {
        shape.write(out.within(json, provider), value);
      } else if (shape != null && ids != null) {
        shape.writeTyped(out.within(json, provider), value, ids);
      }
      return shape != null;
    }

    private static void echo(
        Node stored, Object value, JsonGenerator json, @Nullable TypeSerializer ids)
        throws IOException {
      if (ids == null || stored.isScalar()) {
        stored.write(json);
        return;
      }
      boolean row = stored.kind == Node.Kind.ARRAY;
      WritableTypeId id = ids.typeId(value, row ? JsonToken.START_ARRAY : JsonToken.START_OBJECT);
      ids.writeTypePrefix(json, id);
      if (!row
          && ids.getTypeInclusion() == JsonTypeInfo.As.EXISTING_PROPERTY
          && stored.field(ids.getPropertyName()) == null) {
        // Jackson has taken the id out, and leaves it to the object to write.
        json.writeStringField(ids.getPropertyName(), String.valueOf(id.id));
      }
      stored.writeContents(json);
      ids.writeTypeSuffix(json, id);
    }

    @Override
    public void resolve(SerializerProvider provider) throws JsonMappingException {
      plain.resolve(provider);
    }

    @Override
    public JsonSerializer<?> createContextual(
        SerializerProvider provider, @Nullable BeanProperty property) throws JsonMappingException {
      JsonSerializer<?> own = plain.createContextual(provider, property);
      boolean usual =
          isUsual
              && !isVariant(property)
              && (property == null || property.getAnnotation(JsonIdentityReference.class) == null);
      return own instanceof BeanSerializerBase bean ? new Writing(binding, type, bean, usual) : own;
    }

    @Override
    public JsonSerializer<Object> unwrappingSerializer(NameTransformer naming) {
      return plain.unwrappingSerializer(naming);
    }

    @Override
    public boolean usesObjectId() {
      return plain.usesObjectId();
    }

    @Override
    public boolean isEmpty(SerializerProvider provider, Object value) {
      return plain.isEmpty(provider, value);
    }

    @Override
    public Iterator<PropertyWriter> properties() {
      return plain.properties();
    }

    @Override
    public Class<Object> handledType() {
      return plain.handledType();
    }
  }

  static final class Reading extends DelegatingDeserializer {
    private static final long serialVersionUID = 1;
    private final transient MapperBinding binding;

    /** The class or its builder. */
    final transient BeanDescription bean;

    /** Its properties before Jackson has taken the unwrapped ones out. */
    final transient List<SettableBeanProperty> declared;

    /** What it makes, which may be a subtype of what is declared. */
    final JavaType type;

    private final boolean isUsual;

    Reading(
        MapperBinding binding,
        BeanDescription bean,
        List<SettableBeanProperty> declared,
        JsonDeserializer<?> plain,
        boolean isUsual) {
      super(plain);
      this.binding = binding;
      this.bean = bean;
      this.declared = declared;
      this.isUsual = isUsual;
      if (plain.getObjectIdReader() != null) {
        binding.hasObjectIds = true;
      }
      AnnotatedMethod build = buildMethod();
      type = build == null ? bean.getType() : build.getType();
    }

    @Nullable AnnotatedMethod buildMethod() {
      if (!(_delegatee instanceof BuilderBasedDeserializer)
          && !(_delegatee instanceof BeanAsArrayBuilderDeserializer)) {
        return null;
      }
      JsonPOJOBuilder.Value names = bean.findPOJOBuilderConfig();
      return bean.findMethod(
          names == null ? JsonPOJOBuilder.DEFAULT_BUILD_METHOD : names.buildMethodName, null);
    }

    @Override
    protected JsonDeserializer<?> newDelegatingInstance(JsonDeserializer<?> plain) {
      return new Reading(binding, bean, declared, plain, isUsual);
    }

    @Override
    public JsonDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property)
        throws JsonMappingException {
      JsonDeserializer<?> own =
          context.handleSecondaryContextualization(_delegatee, property, type);
      return new Reading(binding, bean, declared, own, isUsual && !isVariant(property));
    }

    @Override
    @SuppressWarnings("unchecked") // Jackson's own signature has no wildcard.
    public JsonDeserializer<Object> unwrappingDeserializer(NameTransformer naming) {
      JsonDeserializer<?> unwrapping = _delegatee.unwrappingDeserializer(naming);
      return _delegatee.equals(unwrapping) ? this : (JsonDeserializer<Object>) unwrapping;
    }

    @Override
    public @Nullable Object deserialize(JsonParser json, DeserializationContext context)
        throws IOException {
      if (!(CALLER.get() instanceof Decoding in)
          || !in.binding.equals(binding)
          || in.leavesAllToJackson) {
        return readByJackson(json, context);
      }
      JsonToken token = json.currentToken();
      if (token != null && token.isScalarValue() && getObjectIdReader() != null) {
        Node id = Node.read(json);
        Object known = super.deserialize(json, context);
        in.echo(known, id);
        return known;
      }
      ObjectShape shape = isUsual ? binding.objectShape(type) : null;
      // Whoever has read a type id leaves the parser inside the object.
      boolean inside = token == JsonToken.FIELD_NAME || token == JsonToken.END_OBJECT;
      if (shape == null
          || (shape.isRow
              ? token != JsonToken.START_ARRAY
              : !inside && token != JsonToken.START_OBJECT)) {
        return readByJackson(json, context);
      }
      JsonParser outerJson = in.json;
      DeserializationContext outer = in.use(context);
      try {
        if (in.checked) {
          in.json = json;
          return inside ? new Assembly(shape, in).readFromName() : shape.read(in, token);
        }
        Node stored = inside ? Node.resume(json, JsonToken.START_OBJECT) : Node.read(json);
        Object value = in.read(shape, stored);
        in.echo(value, stored);
        return value;
      } finally {
        in.json = outerJson;
        in.use(outer);
      }
    }

    @Override
    public @Nullable Object deserialize(
        JsonParser json, DeserializationContext context, Object merged) throws IOException {
      if (_delegatee instanceof BeanDeserializerBase fields
          && fields.getValueInstantiator() instanceof OwningInstantiator owning) {
        owning.prepare(context, merged);
      }
      return super.deserialize(json, context, merged);
    }

    /** An object with an id stays the one that others refer to. */
    private @Nullable Object readByJackson(JsonParser json, DeserializationContext context)
        throws IOException {
      Object read = super.deserialize(json, context);
      return getObjectIdReader() == null ? OwningInstantiator.finished(context, read) : read;
    }
  }
}
