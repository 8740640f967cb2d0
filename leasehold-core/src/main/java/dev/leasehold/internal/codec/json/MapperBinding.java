package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.DefaultDeserializationContext;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Describes any type that Jackson's mapper can bind. */
final class MapperBinding extends Binding {
  final ObjectMapper mapper;

  /** The whole value as one converted leaf. */
  final ConvertedShape whole;

  private final ObjectReader reader;
  private final ObjectWriter writer;
  final MapperShapes shapes;
  private final @Nullable ObjectMapper given;
  private @Nullable MapperBinding aside;
  private final Shape root;
  private final Collection<?> types;
  private final Map<JavaType, Optional<ObjectShape>> inLeaves = new ConcurrentHashMap<>();
  private final Set<ConvertedShape> searched = new HashSet<>();
  private final Map<Type, Shape> converted = new ConcurrentHashMap<>();

  /** Uses the library's own mapper unless one is given. */
  MapperBinding(@Nullable ObjectMapper given, Type declared) {
    this.given = given;
    ObjectMapper plain = given == null ? Mappers.create() : Mappers.copyOf(given);
    NamedDates.addTo(plain, namedDates);
    mapper = Mappers.withCallbacks(plain, this);
    JavaType type = mapper.constructType(declared);
    new TypeSurvey(mapper, given == null, this).survey(type);
    // A type with no class of the application's is read by its mapper's modules, as one thing.
    types = classes.isEmpty() ? List.of(Objects.requireNonNullElse(given, declared)) : classes;
    writer = mapper.writerFor(type);
    reader = mapper.readerFor(type);
    whole =
        new ConvertedShape(
            "converted",
            type,
            (value, json, provider) -> writer.writeValue(json, value),
            (json, context) -> reader.readValue(json),
            false);
    shapes = new MapperShapes(this);
    whole.inside =
        () ->
            lookInto(
                whole,
                () -> shapes.leaves.parts(whole, Map.of("root", type), MapperShapes.Site.NONE));
    try {
      boolean wrapped = mapper.getSerializationConfig().useRootWrapping();
      // The settings of an application's parser and generator show only in real bytes.
      copies = given == null;
      root = wrapped ? whole : shapes.shapeOf(type, MapperShapes.Site.NONE);
      shapes.finish();
      // The classes inside converted leaves are held to the rules too, but a leaf's serializer may
      // never pass them to Jackson. So they fail only the writes that do.
      shapes.rules.finish();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          declared.getTypeName() + " cannot be stored: " + e.getMessage(), e);
    }
  }

  /** Returns the shape of a class that Jackson has met inside a converted leaf, if it has one. */
  @Nullable ObjectShape objectShape(JavaType type) throws IOException {
    Optional<ObjectShape> known = inLeaves.get(type);
    if (known == null) {
      known = describe(() -> Optional.ofNullable(shapes.objectShape(type, MapperShapes.Site.NONE)));
      inLeaves.put(type, known);
    }
    return known.orElse(null);
  }

  /** Returns what a search finds in a leaf, or the leaf if Jackson cannot bind its type. */
  Outline lookInto(ConvertedShape leaf, Description<Outline> search) {
    synchronized (shapes) {
      // A wrapper may hold nothing but itself.
      if (!searched.add(leaf)) {
        return leaf;
      }
      try {
        Outline found = describe(search);
        return found instanceof Shape shape && !shape.equals(leaf) ? shape.outline() : found;
      } catch (IOException | RuntimeException notBound) {
        // A field of such a type does no harm while it is null. Using it gives Jackson's reason.
        return leaf;
      } finally {
        searched.remove(leaf);
      }
    }
  }

  /** Runs a search that uses {@link #shapes}, which are for one thread at a time. */
  void alone(Runnable search) {
    synchronized (shapes) {
      search.run();
    }
  }

  /** Returns a binding with the same settings, in which describing a class changes no codec. */
  MapperBinding aside() {
    synchronized (shapes) {
      if (aside == null) {
        aside = new MapperBinding(given, String.class);
      }
      return aside;
    }
  }

  @Override
  Form form() {
    return FormSurvey.ofType(this, whole.declared, root.outline());
  }

  interface Description<T> {
    T make() throws IOException;
  }

  /** Describes more types once the codec has been made. */
  private <T> T describe(Description<T> description) throws IOException {
    Object caller = Callbacks.enter(null);
    try {
      synchronized (shapes) {
        T made = description.make();
        shapes.finish();
        shapes.rules.finish();
        return made;
      }
    } finally {
      Callbacks.enter(caller);
    }
  }

  /** Returns a type as a converted leaf. */
  Shape converted(Type type) {
    return converted.computeIfAbsent(
        type, unused -> Conversions.of(this, mapper.constructType(type), MapperShapes.Site.NONE));
  }

  DeserializationContext context(@Nullable JsonParser json) {
    return ((DefaultDeserializationContext) mapper.getDeserializationContext())
        .createInstance(mapper.getDeserializationConfig(), json, mapper.getInjectableValues());
  }

  @Override
  Shape root() {
    return root;
  }

  @Override
  MapperBinding mapped() {
    return this;
  }

  @Override
  Collection<?> types() {
    return types;
  }

  @Override
  JsonGenerator open(OutputStream bytes) throws IOException {
    return writer.createGenerator(bytes);
  }

  @Override
  JsonParser parse(byte[] bytes) throws IOException {
    return reader.createParser(bytes);
  }

  @Override
  BoundClass bind(Class<?> type) {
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
        bound.addUnwrapped(bind(property.getRawPrimaryType()), unwrapping::transform);
      }
    }
    DerivedGetters.secondNames(written).forEach((name, second) -> bound.copies.put(second, name));
    JsonTypeInfo.Value typing =
        config.getAnnotationIntrospector().findPolymorphicTypeInfo(config, bean.getClassInfo());
    if (typing != null) {
      bound.typeIdName = TypeSurvey.idNameOf(typing);
    }
    return bound;
  }

  private @Nullable Node resultOf(BeanPropertyDefinition getter, Object holder) {
    try {
      getter.getAccessor().fixAccess(true);
      Object result = getter.getAccessor().getValue(holder);
      ObjectWriter typed = mapper.writerFor(getter.getPrimaryType());
      return new Trace(result, typed::createGenerator, typed::writeValue).tree(false);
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
        property.hasField() || property.hasConstructorParameter());
  }
}
