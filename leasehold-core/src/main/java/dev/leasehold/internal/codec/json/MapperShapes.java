package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIdentityReference;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.introspect.AnnotatedClass;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.jsontype.TypeIdResolver;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.ser.std.JsonValueSerializer;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Modifier;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the shape of each declared type, from what a mapper would write and read it with.
 * Anything but Jackson's own plain treatment makes a type a converted leaf. For one thread at a
 * time.
 */
final class MapperShapes {
  /** The field that a type is declared in, as Jackson writes and reads it. */
  record Site(@Nullable BeanProperty written, @Nullable BeanProperty read, boolean frozen) {
    static final Site NONE = new Site(null, null, false);
  }

  /** A step that waits until the class that needs it has its shape. */
  interface Later {
    void run() throws IOException;
  }

  final MapperBinding binding;
  final ClassRules rules;
  final LeafOutlines leaves;
  final SerializerProvider provider;
  final DeserializationContext context;
  final Deque<Later> later = new ArrayDeque<>();

  private final ObjectMapper mapper;
  private final Map<List<Object>, Optional<ObjectShape>> objects = new HashMap<>();
  private final Map<JavaType, Shape> hierarchies = new HashMap<>();

  MapperShapes(MapperBinding binding) {
    this.binding = binding;
    mapper = binding.mapper;
    rules = new ClassRules(binding);
    provider = mapper.getSerializerProviderInstance();
    context = binding.context(null);
    leaves = new LeafOutlines(this, binding);
  }

  void finish() throws IOException {
    while (!later.isEmpty()) {
      later.remove().run();
    }
  }

  Shape shapeOf(JavaType type, Site site) throws IOException {
    Shape shape;
    try {
      shape = plainShapeOf(type, site);
    } catch (JsonMappingException notBound) {
      // A field of such a type does no harm while it is null. Using it gives Jackson's reason.
      shape = null;
    }
    if (shape != null) {
      return shape;
    }
    binding.hasLeaves = true;
    binding.copies = false;
    if (!type.isAbstract() && !type.isArrayType() && !Structure.isOfJdk(type.getRawClass())) {
      rules.applyToOpaque(type.getRawClass());
    }
    ConvertedShape leaf = Conversions.of(binding, type, site);
    Outline container = outlineOf(type, site, leaf);
    leaf.inside =
        () ->
            container != null
                ? container
                : binding.lookInto(leaf, () -> leaves.ofType(leaf, type, site));
    return leaf;
  }

  private @Nullable Outline outlineOf(JavaType type, Site site, Shape leaf) throws IOException {
    boolean isMap = type.isTypeOrSubTypeOf(Map.class);
    Object empty;
    try {
      if (!(isMap || type.isTypeOrSubTypeOf(Collection.class))
          || !type.isContainerType()
          || !(serializerOf(type, site) instanceof ContainerSerializer)) {
        return null;
      }
      empty = emptyOf(leaf, isMap);
    } catch (IOException | RuntimeException notBound) {
      return null;
    }
    return empty == null
        ? null
        : leaves.container(type, Contents.keepsOrder(empty), shapeOf(type.getContentType(), site));
  }

  private @Nullable Object emptyOf(Shape container, boolean isMap) throws IOException {
    return read(container, (isMap ? "{}" : "[]").getBytes(StandardCharsets.UTF_8));
  }

  private @Nullable Shape plainShapeOf(JavaType type, Site site) throws IOException {
    TypeSerializer typeIds = provider.findTypeSerializer(type);
    if (typeIds != null) {
      return oneOf(type, typeIds, site);
    }
    JsonSerializer<?> writer = serializerOf(type, site);
    JsonDeserializer<?> reader = deserializerOf(type, site);
    if (reader instanceof Callbacks.Reading bean) {
      return writer.getClass() == JsonValueSerializer.class
          ? WrapperShape.of(this, type, site, bean)
          : objectShape(type, site);
    }
    if (!isStandard(writer) || !isStandard(reader)) {
      return null;
    }
    Shape leaf = Conversions.of(binding, type, site);
    Class<?> raw = type.getRawClass();
    JsonFormat.Value format = Conversions.formatOf(mapper, type, site);
    if (!format.getFeatures().equals(JsonFormat.Features.empty())) {
      return null;
    }
    if (ScalarShape.takes(raw)) {
      return format.hasPattern() && raw != String.class ? null : scalar(raw, leaf);
    }
    if (raw == Optional.class && type.isReferenceType()) {
      return new OptionalShape(shapeOf(type.getContentType(), site));
    }
    if (!type.isContainerType() || writer instanceof StdDelegatingSerializer || format.hasShape()) {
      return null;
    }
    return type.isArrayType() ? array(type, site, leaf) : container(type, site, leaf);
  }

  JsonSerializer<?> serializerOf(JavaType type, Site site) throws JsonMappingException {
    return Callbacks.plain(provider.findPrimaryPropertySerializer(type, site.written));
  }

  JsonDeserializer<?> deserializerOf(JavaType type, Site site) throws JsonMappingException {
    return context.findContextualValueDeserializer(type, site.read);
  }

  /** Whether it is part of Jackson itself, or of this library. */
  static boolean isStandard(Object handler) {
    String name = handler.getClass().getName();
    return name.startsWith("com.fasterxml.jackson.databind.")
        || name.startsWith("com.fasterxml.jackson.datatype.jsr310.")
        || name.startsWith("com.fasterxml.jackson.datatype.jdk8.")
        || handler.getClass().getPackageName().equals(MapperShapes.class.getPackageName());
  }

  /** A mapper has many settings for scalars, so this looks at what it writes. */
  private @Nullable Shape scalar(Class<?> type, Shape leaf) throws IOException {
    ScalarShape scalar = new ScalarShape(type, () -> leaf);
    if (type.isEnum()) {
      return nameConstants(scalar, type, leaf, UnaryOperator.identity()) ? scalar : null;
    }
    Object sample = scalar.sample();
    return Arrays.equals(
            binding.write(scalar, sample, null, Map.of()),
            binding.write(leaf, sample, null, Map.of()))
        ? scalar
        : null;
  }

  /** Returns whether each constant has one text that reads as it, alone or as a map's key. */
  private boolean nameConstants(
      ScalarShape scalar, Class<?> type, Shape leaf, UnaryOperator<Object> holding) {
    TypeSurvey.addNames(type, binding); // The survey follows only declared types.
    try {
      for (Object constant : type.getEnumConstants()) {
        Object value = holding.apply(constant);
        Node json = binding.trace(leaf, value, Map.of());
        if ((json.kind != Node.Kind.TEXT && !(value instanceof Map))
            || !json.isWrittenAs(binding.trace(leaf, value, Map.of()).toBytes())
            || !value.equals(read(leaf, json.toBytes()))) {
          return false;
        }
        scalar.name(constant, json.isScalar() ? json.text : json.children.get(0).name);
      }
      return true;
    } catch (IOException | RuntimeException needsMore) {
      return false;
    }
  }

  private @Nullable Object read(Shape leaf, byte[] bytes) throws IOException {
    try (JsonParser json = binding.parse(bytes)) {
      return leaf.read(new Decoding(binding, json, null, true), json.nextToken());
    }
  }

  private @Nullable Shape array(JavaType type, Site site, Shape leaf) throws IOException {
    JavaType content = type.getContentType();
    Shape element = shapeOf(content, new Site(site.written, site.read, false));
    binding.copies = false;
    // Jackson writes an array of primitives by itself, whatever it would do with one of them.
    return content.isPrimitive() && !(element instanceof ScalarShape)
        ? null
        : SequenceShape.array(content.getRawClass(), element, () -> leaf);
  }

  @SuppressWarnings("unchecked") // A container holds whatever its declared type says.
  private @Nullable Shape container(JavaType type, Site site, Shape leaf) throws IOException {
    boolean isMap = type.isMapLikeType();
    Shape thawed = Conversions.of(binding, type, new Site(site.written, site.read, false));
    Object empty = emptyOf(thawed, isMap);
    Supplier<Object> maker = KeptCollections.makerOf(empty);
    if (maker == null) {
      return null;
    }
    Class<?> raw = type.getRawClass();
    boolean frozen = site.frozen && (raw == List.class || raw == Set.class || raw == Map.class);
    if (frozen && (empty instanceof SortedSet || (isMap && !(empty instanceof HashMap)))) {
      return null;
    }
    binding.copies &= frozen;
    ScalarShape key = isMap ? keyOf(type, site, thawed) : null;
    if (isMap && key == null) {
      return null;
    }
    Shape content = shapeOf(type.getContentType(), new Site(site.written, site.read, frozen));
    if (key != null) {
      return new MapShape(
          key,
          content,
          frozen ? null : () -> (Map<Object, @Nullable Object>) maker.get(),
          () -> leaf);
    }
    if (frozen) {
      return SequenceShape.frozen(raw == Set.class, content, () -> leaf);
    }
    return new SequenceShape(
        content,
        Contents.keepsOrder(Objects.requireNonNull(empty)),
        empty instanceof ArrayList
            ? elements -> elements
            : elements -> {
              Collection<@Nullable Object> made = (Collection<@Nullable Object>) maker.get();
              made.addAll(elements);
              return made;
            },
        () -> leaf);
  }

  /** Returns null unless the mapper writes all entries, in their order, under their plain texts. */
  private @Nullable ScalarShape keyOf(JavaType map, Site site, Shape leaf) throws IOException {
    JavaType type = map.getKeyType();
    Class<?> raw = type.getRawClass();
    if (!ScalarShape.takes(raw)
        || mapper.isEnabled(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
        || Callbacks.isVariant(site.written)
        || (site.written != null && site.written.getAnnotation(JsonPropertyOrder.class) != null)
        || !isStandard(provider.findKeySerializer(type, site.written))
        || !isStandard(context.findKeyDeserializer(type, site.read))) {
      return null;
    }
    ScalarShape key = new ScalarShape(raw, () -> leaf);
    if (raw.isEnum()) {
      return nameConstants(key, raw, mapKeyedBy(raw), constant -> Map.of(constant, "a"))
          ? key
          : null;
    }
    return key.canBeKey() ? key : null;
  }

  /** Jackson converts keys only as parts of a map. */
  Shape mapKeyedBy(Class<?> key) {
    return Conversions.of(
        binding, mapper.getTypeFactory().constructMapType(Map.class, key, String.class), Site.NONE);
  }

  private @Nullable Shape oneOf(JavaType type, TypeSerializer typeIds, Site site)
      throws IOException {
    TypeIdResolver names = typeIds.getTypeIdResolver();
    TypeDeserializer reader = context.getConfig().findTypeDeserializer(type);
    SerializationConfig config = mapper.getSerializationConfig();
    AnnotatedClass base = config.introspectClassAnnotations(type).getClassInfo();
    JsonTypeInfo.Value typing =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, base);
    if (typing == null
        || reader == null
        || names == null
        || !isStandard(names)
        || !isStandard(reader)
        || !isStandard(deserializerOf(type, site))
        || typeIds.getTypeInclusion() == JsonTypeInfo.As.EXTERNAL_PROPERTY
        || Callbacks.isVariant(site.written)
        || (site.written != null
            && site.written.getAnnotation(JsonIdentityReference.class) != null)) {
      return null;
    }
    Shape known = hierarchies.get(type);
    if (known != null) {
      return known;
    }
    rules.meet(type.getRawClass());
    OneOfShape all =
        new OneOfShape(
            binding, typeIds, typing.getIdVisible(), Conversions.of(binding, type, Site.NONE));
    all.hasFallback = reader.hasDefaultImpl();
    hierarchies.put(type, all);
    Map<String, JavaType> subtypes = new TreeMap<>();
    for (NamedType each :
        mapper.getSubtypeResolver().collectAndResolveSubtypesByClass(config, base)) {
      Class<?> subtype = each.getType();
      if (isConcreteSubtype(subtype, type)) {
        String id = names.idFromValueAndType(null, subtype);
        JavaType read = id == null ? null : reader.getTypeIdResolver().typeFromId(context, id);
        if (read != null && read.hasRawClass(subtype)) {
          subtypes.put(id, mapper.getTypeFactory().constructSpecializedType(type, subtype, true));
        } else {
          binding.copies = false;
        }
      }
    }
    binding.copies &= type.getRawClass().isSealed();
    for (Map.Entry<String, JavaType> subtype : subtypes.entrySet()) {
      Shape shape = subtypeShape(subtype.getValue());
      binding.copies &=
          shape instanceof ObjectShape object
              && !object.isRow
              && object.byName.get(all.typeProperty() + "") == null;
      all.add(subtype.getKey(), subtype.getValue(), shape);
    }
    binding.copies &= typeIds.getTypeInclusion() != JsonTypeInfo.As.EXISTING_PROPERTY;
    return all;
  }

  static boolean isConcreteSubtype(Class<?> subtype, JavaType base) {
    return base.isTypeOrSuperTypeOf(subtype)
        && (subtype.isEnum() || !Modifier.isAbstract(subtype.getModifiers()));
  }

  Shape subtypeShape(JavaType type) throws IOException {
    ObjectShape object = objectShape(type, Site.NONE);
    if (object != null) {
      return object;
    }
    ConvertedShape leaf = Conversions.of(binding, type, Site.NONE);
    leaf.inside = () -> binding.lookInto(leaf, () -> leaves.untyped(leaf, type, Site.NONE));
    return leaf;
  }

  /** Returns the shape of a class apart from any type id, or null if it is a converted leaf. */
  @Nullable ObjectShape objectShape(JavaType type, Site site) throws IOException {
    boolean variant =
        Callbacks.isVariant(site.written)
            || (site.written != null
                && site.written.getAnnotation(JsonIdentityReference.class) != null);
    List<Object> key =
        variant && site.written != null ? List.of(type, site.written.getMember()) : List.of(type);
    Optional<ObjectShape> known = objects.get(key);
    if (known == null) {
      known = Optional.ofNullable(describe(type, variant ? site : Site.NONE, NameTransformer.NOP));
      objects.put(key, known);
      if (!variant) {
        known.ifPresent(shape -> binding.objects.put(shape.type, shape));
      } else {
        // Jackson reads such an object by itself if its list is a leaf.
        known.ifPresent(binding::addOutline);
      }
    }
    return known.orElse(null);
  }

  @Nullable ObjectShape describe(JavaType type, Site site, NameTransformer naming)
      throws IOException {
    Class<?> raw = type.getRawClass();
    if (Structure.of(raw).kind != Structure.Kind.OBJECT || type.isAbstract()) {
      return null;
    }
    rules.meet(raw);
    try {
      if (serializerOf(type, site) instanceof BeanSerializerBase writer) {
        ObjectShape shape =
            new BeanShapes(this, type, site, naming, writer, deserializerOf(type, site)).describe();
        if (shape != null) {
          binding.objects.putIfAbsent(raw, shape);
        }
        return shape;
      }
      rules.applyToOpaque(raw);
      return null;
    } catch (JsonMappingException notBound) {
      return null;
    }
  }
}
