package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps computed getters out of what is stored, so that a class can gain and lose them freely.
 *
 * <p>A stored object may hold a getter's result all the same. An earlier release stored those, and
 * a newer build may have made the getter a field. Nothing tells the two apart, so from then on this
 * process writes that getter too. What a client or a file sends is not stored, and has no such
 * effect.
 *
 * <p>It also keeps Jackson from filling the collection that one returns. Jackson does that for a
 * getter with no setter, which is right only if the class has a field that nothing else fills.
 */
final class DerivedGetters extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final PerClass<Set<String>> FOUND_STORED =
      new PerClass<>(unused -> ConcurrentHashMap.newKeySet());
  static volatile boolean anyFoundStored;

  static Set<String> foundStored(Class<?> type) {
    return FOUND_STORED.get(type);
  }

  static void keepWriting(Class<?> type, String name) {
    if (!OutsideBytes.areBeingRead()) {
      FOUND_STORED.get(type).add(name);
      anyFoundStored = true;
    }
  }

  /**
   * Whether decoding can set a property. Jackson's {@code couldDeserialize()} says no to a private
   * field with only a getter, although Jackson does set that field.
   */
  static boolean isFilled(BeanPropertyDefinition property) {
    return property.hasConstructorParameter() || property.hasField() || property.hasSetter();
  }

  static void addTo(ObjectMapper mapper) {
    BeanSerializerModifier unwritten =
        new BeanSerializerModifier() {
          private static final long serialVersionUID = 1;

          @Override
          public List<BeanPropertyWriter> changeProperties(
              SerializationConfig config, BeanDescription bean, List<BeanPropertyWriter> writers) {
            Set<String> found = FOUND_STORED.get(bean.getBeanClass());
            Set<String> optional = new HashSet<>();
            computed(mapper, bean).stream()
                .filter(getter -> !getter.isExplicitlyIncluded())
                .forEach(getter -> optional.add(getter.getName()));
            Map<String, String> copies = secondNames(bean);
            List<BeanPropertyWriter> all = new ArrayList<>();
            for (BeanPropertyWriter writer : writers) {
              String name = writer.getName();
              if (copies.containsKey(name)) {
                all.add(new IfFoundStored(writer, copies.get(name), found));
              }
              all.add(optional.contains(name) ? new IfFoundStored(writer, name, found) : writer);
            }
            return all;
          }
        };
    mapper.registerModule(
        new SimpleModule(DerivedGetters.class.getName())
            .setDeserializerModifier(new DerivedGetters())
            .setSerializerModifier(unwritten));
  }

  /** Returns the getters that have no field behind them, and that nothing reads. */
  static List<BeanPropertyDefinition> computed(ObjectMapper mapper, BeanDescription written) {
    List<BeanPropertyDefinition> getters = new ArrayList<>();
    Structure structure = Structure.of(written.getBeanClass());
    List<String> fields = structure.state().stream().map(ModelIntrospector::beanName).toList();
    DeserializationConfig config = mapper.getDeserializationConfig();
    AnnotationIntrospector annotations = config.getAnnotationIntrospector();
    JsonTypeInfo.Value typed = annotations.findPolymorphicTypeInfo(config, written.getClassInfo());
    JsonFormat.Value format = annotations.findFormat(written.getClassInfo());
    if (structure.kind == Structure.Kind.OBJECT
        && (format == null || format.getShape() != JsonFormat.Shape.ARRAY)
        && readerOf(mapper, written) instanceof BeanDeserializerBase reader
        && !reader.getValueInstantiator().canCreateUsingDelegate()) {
      for (BeanPropertyDefinition property : written.findProperties()) {
        if (!isFilled(property)
            && !fields.contains(property.getInternalName())
            && reader.findProperty(property.getName()) == null
            && (typed == null || !property.getName().equals(typed.getPropertyName()))) {
          getters.add(property);
        }
      }
    }
    return getters;
  }

  /**
   * Jackson alone stores an annotated private field such as {@code xPos} twice: as that, and as its
   * getter's "xpos". Returns the first kind of name by the second.
   */
  static Map<String, String> secondNames(BeanDescription written) {
    Map<String, String> names = new HashMap<>();
    for (BeanPropertyDefinition property : written.findProperties()) {
      AnnotatedField field = property.getField();
      if (field != null && !field.getName().equals(property.getInternalName())) {
        names.put(property.getName(), field.getName());
      }
    }
    written.findProperties().forEach(property -> names.values().remove(property.getName()));
    return names;
  }

  static final class IfFoundStored extends BeanPropertyWriter {
    private static final long serialVersionUID = 1;

    private final transient Set<String> found;

    IfFoundStored(BeanPropertyWriter plain, String name, Set<String> found) {
      super(plain, PropertyName.construct(name));
      this.found = found;
    }

    @Override
    protected BeanPropertyWriter _new(PropertyName name) {
      return new IfFoundStored(this, name.getSimpleName(), found);
    }

    @Override
    public void serializeAsField(Object bean, JsonGenerator out, SerializerProvider provider)
        throws Exception {
      if (found.contains(getName())) {
        super.serializeAsField(bean, out, provider);
      }
    }
  }

  static @Nullable Object readerOf(ObjectMapper mapper, BeanDescription bean) {
    try {
      return Callbacks.plain(
          ((DefaultDeserializationContext) mapper.getDeserializationContext())
              .createDummyInstance(mapper.getDeserializationConfig())
              .findNonContextualValueDeserializer(bean.getType()));
    } catch (JsonMappingException unreadable) {
      // Reading the value back reports it.
      return null;
    }
  }

  @Override
  public List<BeanPropertyDefinition> updateProperties(
      DeserializationConfig config, BeanDescription bean, List<BeanPropertyDefinition> properties) {
    List<Field> unfilled = new ArrayList<>(Structure.of(bean.getBeanClass()).state());
    Set<String> filled = new HashSet<>();
    for (BeanPropertyDefinition property : properties) {
      if (isFilled(property)
          && property.couldSerialize()
          && config.getAnnotationIntrospector().findPropertyAccess(property.getPrimaryMember())
              != JsonProperty.Access.WRITE_ONLY) {
        filled.add(property.getInternalName());
      }
    }
    unfilled.removeIf(
        field ->
            Structure.of(field.getType()).kind == Structure.Kind.SCALAR
                || filled.contains(ModelIntrospector.beanName(field)));
    List<BeanPropertyDefinition> read = new ArrayList<>(properties);
    read.removeIf(p -> !isFilled(p) && unfilled.isEmpty() && !mayReturnTransient(bean, p));
    return read;
  }

  private static boolean mayReturnTransient(BeanDescription bean, BeanPropertyDefinition getter) {
    return Stream.<Class<?>>iterate(bean.getBeanClass(), Objects::nonNull, Class::getSuperclass)
        .flatMap(type -> Stream.of(type.getDeclaredFields()))
        .filter(field -> Modifier.isTransient(field.getModifiers()))
        .anyMatch(field -> getter.getRawPrimaryType().isAssignableFrom(field.getType()));
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (builder.findProperty(property.getFullName()) == null && !isFilled(property)) {
        builder.addIgnorable(property.getName());
      }
    }
    return builder;
  }
}
