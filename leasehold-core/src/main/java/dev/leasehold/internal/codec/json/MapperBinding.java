package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds any type that Jackson's mapper can. */
final class MapperBinding implements Binding {
  private final ObjectMapper mapper;
  private final ObjectReader reader;
  private final ObjectWriter writer;
  private final long model;

  /** Fails at an unknown field, or is null if it might miss one. */
  private final @Nullable ObjectReader strictReader;

  /** Uses the library's own mapper unless one is given. */
  MapperBinding(@Nullable ObjectMapper given, Type declared) {
    mapper = given == null ? Mappers.create() : Mappers.checked(given);
    JavaType type = mapper.constructType(declared);
    TypeSurvey survey = new TypeSurvey(mapper, given == null, type);
    model = survey.custom ? 0 : survey.digest | 1;
    writer = mapper.writerFor(type);
    reader = mapper.readerFor(type).without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    strictReader =
        survey.custom || survey.skipsNames
            ? null
            : reader.with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
  }

  @Override
  public byte[] write(Object value) throws IOException {
    return writer.writeValueAsBytes(value);
  }

  @Override
  public Trace trace(Object value) throws IOException {
    return Trace.of(value, writer::createGenerator, out -> writer.writeValue(out, value));
  }

  @Override
  public Parsed read(byte[] bytes) throws IOException {
    if (strictReader != null) {
      try {
        return new Parsed(strictReader.readValue(bytes), true);
      } catch (UnrecognizedPropertyException expectedDuringADeploy) {
        // The lenient reader follows.
      }
    }
    return new Parsed(reader.readValue(bytes), false);
  }

  @Override
  public @Nullable Object copy(Object value) {
    return null;
  }

  @Override
  public long model() {
    return model;
  }

  @Override
  public Members members(Class<?> type) {
    Structure structure = Structure.of(type);
    DeserializationConfig config = mapper.getDeserializationConfig();
    if (structure.kind != Structure.Kind.OBJECT) {
      return new Members(type, List.of(), ExcusedFields.allBut(config, type));
    }
    BeanDescription bean = config.introspect(mapper.constructType(type));
    JsonIgnoreProperties.Value listed =
        config.getDefaultPropertyIgnorals(type, bean.getClassInfo());
    Set<String> ignored = new HashSet<>(listed == null ? Set.of() : listed.getIgnored());
    List<Members.Property> readable = new ArrayList<>();
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (DerivedGetters.isFilled(property) && !ignored.contains(property.getName())) {
        readable.add(describe(config, property));
      }
    }
    return new Members(type, readable, ExcusedFields.allBut(config, type));
  }

  private static Members.Property describe(
      DeserializationConfig config, BeanPropertyDefinition property) {
    List<PropertyName> aliases =
        config.getAnnotationIntrospector().findPropertyAliases(property.getPrimaryMember());
    return new Members.Property(
        property.getName(),
        property.getRawPrimaryType(),
        aliases == null ? List.of() : aliases.stream().map(PropertyName::getSimpleName).toList(),
        property.hasField() || property.hasConstructorParameter());
  }
}
