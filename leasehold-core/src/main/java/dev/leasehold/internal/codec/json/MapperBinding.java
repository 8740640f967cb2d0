package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds any type that Jackson's mapper can. */
final class MapperBinding extends Binding {
  private final ObjectMapper mapper;
  private final ObjectReader reader;
  private final ObjectWriter writer;

  /** Uses the library's own mapper unless one is given. */
  MapperBinding(@Nullable ObjectMapper given, Type declared) {
    mapper = given == null ? Mappers.create() : Mappers.copyOf(given);
    NamedDates.addTo(mapper, namedDates);
    JavaType type = mapper.constructType(declared);
    new TypeSurvey(mapper, given == null, this).survey(type);
    writer = mapper.writerFor(type);
    reader = mapper.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  @Override
  JsonGenerator open(OutputStream bytes) throws IOException {
    return writer.createGenerator(bytes);
  }

  @Override
  void write(JsonGenerator out, @Nullable Object value) throws IOException {
    writer.writeValue(out, value);
  }

  @Override
  Parsed read(byte[] bytes) throws IOException {
    return new Parsed(reader.readValue(bytes), false);
  }

  @Override
  BoundClass bound(Class<?> type) {
    Structure structure = Structure.of(type);
    DeserializationConfig config = mapper.getDeserializationConfig();
    if (structure.kind != Structure.Kind.OBJECT) {
      return new BoundClass(type, List.of(), ExcusedFields.allBut(config, type));
    }
    BeanDescription bean = config.introspect(mapper.constructType(type));
    JsonIgnoreProperties.Value listed =
        config.getDefaultPropertyIgnorals(type, bean.getClassInfo());
    Set<String> ignored = listed == null ? Set.of() : listed.findIgnoredForDeserialization();
    List<BoundClass.Property> readable = new ArrayList<>();
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (DerivedGetters.isFilled(property) && !ignored.contains(property.getName())) {
        readable.add(describe(config, property));
      }
    }
    BeanDescription written = mapper.getSerializationConfig().introspect(bean.getType());
    BoundClass bound = new BoundClass(type, readable, ExcusedFields.allBut(config, type));
    for (BeanPropertyDefinition getter : DerivedGetters.computed(mapper, written)) {
      if (getter.isExplicitlyIncluded()) {
        bound.shown.add(getter.getName());
      } else {
        bound.computed.put(getter.getName(), holder -> resultOf(getter, holder));
      }
    }
    bound.holdsAnyName =
        written.findAnyGetter() != null
            && structure.declared().stream()
                .map(field -> field.getType())
                .anyMatch(
                    of -> Map.class.isAssignableFrom(of) || JsonNode.class.isAssignableFrom(of));
    bound.unwritten.addAll(bound.readable.keySet());
    for (BeanPropertyDefinition property : written.findProperties()) {
      if (!property.couldSerialize()) {
        continue;
      }
      NameTransformer unwrapping =
          config.getAnnotationIntrospector().findUnwrappingNameTransformer(property.getAccessor());
      if (unwrapping == null) {
        bound.unwritten.remove(property.getName());
        bound.written.add(property.getName());
      } else if (bound.readable.containsKey(property.getName())
          && property.getRawPrimaryType() != type) {
        bound.addUnwrapped(bound(property.getRawPrimaryType()), unwrapping::transform);
        for (Field field : bound.kept) {
          if (property.hasField()
              ? field.equals(property.getField().getAnnotated())
              : field.getName().equals(property.getInternalName())) {
            bound.unwrappedFields.put(field, unwrapping::transform);
          }
        }
      }
    }
    DerivedGetters.secondNames(written).forEach((name, second) -> bound.copies.put(second, name));
    JsonTypeInfo.Value typing =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, bean.getClassInfo());
    if (typing != null) {
      bound.typeIdName = TypeSurvey.idNameOf(typing);
      bound.isWrappedWithId =
          typing.getInclusionType() == JsonTypeInfo.As.WRAPPER_OBJECT
              || typing.getInclusionType() == JsonTypeInfo.As.WRAPPER_ARRAY;
    }
    if (!type.isRecord()) {
      noteTimes(written, bound);
    }
    return bound;
  }

  private void noteTimes(BeanDescription written, BoundClass bound) {
    boolean omitsInitial =
        written.findPropertyInclusion(JsonInclude.Value.empty()).getValueInclusion()
            == JsonInclude.Include.NON_DEFAULT;
    Map<Field, String> names = new HashMap<>();
    for (BeanPropertyDefinition property : written.findProperties()) {
      if (property.hasField() && property.couldSerialize()) {
        names.put(property.getField().getAnnotated(), property.getName());
      }
    }
    for (Field field : Arrays.stream(bound.kept).filter(UnstoredTimes::mayHoldOne).toList()) {
      String name = names.get(field);
      if (name == null) {
        bound.unnamed.add(field);
      } else if (omitsInitial) {
        bound.omittedIfInitial.put(field, name);
      }
    }
    if (!bound.unnamed.isEmpty() || !bound.omittedIfInitial.isEmpty()) {
      mayOmitTimes = true;
    }
  }

  @Override
  boolean hasChanged(Object holder, Node stored, Node seen) {
    BeanDescription bean =
        mapper.getDeserializationConfig().introspect(mapper.constructType(holder.getClass()));
    if (!(DerivedGetters.readerOf(mapper, bean) instanceof BeanDeserializerBase fields)) {
      return false;
    }
    SettableBeanProperty property = fields.findProperty(seen.name);
    Object held = property == null ? null : scalarIn(property, seen);
    // Where accessors encrypt, the deserializer gives a text that the object does not hold.
    if (property == null
        || held == null
        || Structure.of(holder.getClass()).state().stream()
            .noneMatch(field -> held.equals(Structure.read(field, holder)))) {
      return false;
    }
    Object before = scalarIn(property, stored);
    return before != null && !before.equals(held);
  }

  private @Nullable Object scalarIn(SettableBeanProperty property, Node field) {
    try (JsonParser in = reader.createParser(field.toBytes())) {
      in.nextToken();
      Object value = property.deserialize(in, contextFor(in));
      return value != null && Structure.of(value.getClass()).kind == Structure.Kind.SCALAR
          ? value
          : null;
    } catch (IOException | RuntimeException needsItsHolder) {
      return null;
    }
  }

  @Override
  @Nullable Object blank(Class<?> type) {
    BeanDescription bean = mapper.getDeserializationConfig().introspect(mapper.constructType(type));
    if (!(DerivedGetters.readerOf(mapper, bean) instanceof BeanDeserializerBase fields)) {
      return null;
    }
    try (JsonParser in = reader.createParser("{}")) {
      in.nextToken();
      Object blank = fields.deserialize(in, contextFor(in));
      return type.isInstance(blank) ? blank : null;
    } catch (IOException | RuntimeException | AssertionError needsItsFields) {
      return null;
    }
  }

  private DefaultDeserializationContext contextFor(JsonParser in) {
    return ((DefaultDeserializationContext) mapper.getDeserializationContext())
        .createInstance(reader.getConfig(), in, mapper.getInjectableValues());
  }

  private @Nullable Node resultOf(BeanPropertyDefinition getter, Object holder) {
    try {
      getter.getAccessor().fixAccess(true);
      Object result = getter.getAccessor().getValue(holder);
      ObjectWriter typed = mapper.writerFor(getter.getPrimaryType());
      return new Trace(result, typed::createGenerator, typed::writeValue).tree();
    } catch (IOException | IllegalArgumentException getterFailed) {
      return null;
    }
  }

  private static BoundClass.Property describe(
      DeserializationConfig config, BeanPropertyDefinition property) {
    List<PropertyName> aliases =
        config.getAnnotationIntrospector().findPropertyAliases(property.getPrimaryMember());
    return new BoundClass.Property(
        property.getName(),
        property.getRawPrimaryType(),
        aliases == null ? List.of() : aliases.stream().map(PropertyName::getSimpleName).toList(),
        property.hasField() || property.hasConstructorParameter(),
        property.hasField() && property.getField().getRawType() == property.getRawPrimaryType());
  }
}
