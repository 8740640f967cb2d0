package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.jsontype.NamedType;
import com.fasterxml.jackson.databind.jsontype.TypeIdResolver;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerFactory;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.ser.impl.MapEntrySerializer;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.ser.std.JsonValueSerializer;
import com.fasterxml.jackson.databind.ser.std.ReferenceTypeSerializer;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.Converter;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.MapperShapes.Site;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds what is inside the leaves that Jackson itself converts, so that a table's entry covers
 * their fields and constants too. What an application's serializer writes is left to {@link
 * FormSurvey}. For one thread at a time.
 */
final class LeafOutlines {
  private final MapperShapes shapes;
  private final MapperBinding binding;
  private final SerializationConfig config;

  /** A type may hold itself, and must then have the same outline again. */
  private final Map<List<Object>, Outline> found = new HashMap<>();

  LeafOutlines(MapperShapes shapes, MapperBinding binding) {
    this.shapes = shapes;
    this.binding = binding;
    config = binding.mapper.getSerializationConfig();
  }

  /** Returns the outline of a leaf that is converted as its declared type has it. */
  Outline ofType(ConvertedShape leaf, JavaType type, Site site) throws IOException {
    TypeSerializer ids = shapes.provider.findTypeSerializer(type);
    return ids == null ? untyped(leaf, type, site) : subtypes(leaf, type, ids, null);
  }

  /** Returns the outline of a field that its own annotations or a module convert. */
  Outline ofField(ConvertedShape leaf, BeanPropertyWriter output, Site site) throws IOException {
    JavaType type = output.getType();
    if (type.isEnumType()) {
      return constants(leaf);
    }
    AnnotatedMember field = output.getMember();
    Object converter = config.getAnnotationIntrospector().findSerializationConverter(field);
    Object ofElements = config.getAnnotationIntrospector().findSerializationContentConverter(field);
    if (converter != null) {
      return outputOf(converter, field);
    } else if (ofElements != null && type.isContainerType() && type.getContentType().isEnumType()) {
      Converter<Object, Object> coding = shapes.provider.converterInstance(field, ofElements);
      Shape coded = outputOf(ofElements, field);
      Outline each = constants(type.getContentType().getRawClass(), coded, coding::convert);
      return new ContainerOutline(
          ContainerOutline.kindOf(type.isMapLikeType(), true),
          () -> List.of(new Outline.Member("", Set.of(), each.kind(), each, null, false)),
          List::of);
    } else if (ofElements != null && type.isContainerType()) {
      return container(type, true, outputOf(ofElements, field));
    } else if (FieldConversions.hasOwnSerializer(shapes, output, site)) {
      return leaf;
    }
    if (output.getTypeSerializer() != null) {
      return subtypes(leaf, type, output.getTypeSerializer(), field);
    }
    TypeSerializer ids =
        type.getContentType() == null
            ? null
            : BeanSerializerFactory.instance.findPropertyContentTypeSerializer(type, config, field);
    if (ids == null) {
      return shapes.shapeOf(type, site);
    }
    Shape content = subtypes(leaf, type.getContentType(), ids, field);
    return type.isReferenceType() ? content : container(type, true, content);
  }

  private Shape outputOf(Object converter, AnnotatedMember field) throws IOException {
    return shapes.shapeOf(
        shapes.provider.converterInstance(field, converter).getOutputType(config.getTypeFactory()),
        Site.NONE);
  }

  /**
   * Gives a field with {@code JsonMerge} an outline whose defaults are those of the object that it
   * is read into.
   */
  void merge(Property property, JavaType type, Site site) throws IOException {
    List<Object> key = List.of(type, property.place);
    if (!found.containsKey(key)
        && shapes.serializerOf(type, site) instanceof BeanSerializerBase bean) {
      ObjectShape own = fieldsOf(type, site, bean);
      if (own != null) {
        own.mergedInto = property;
        found.put(key, own);
      }
    }
    property.merged = found.get(key);
  }

  @Nullable ObjectShape fieldsOf(JavaType type, Site site, BeanSerializerBase bean)
      throws IOException {
    return new BeanShapes(
            shapes, type, site, NameTransformer.NOP, bean, shapes.deserializerOf(type, site))
        .outline();
  }

  /** Returns the outline of a type apart from its id. */
  Outline untyped(ConvertedShape leaf, JavaType type, Site site) throws IOException {
    List<Object> key =
        Callbacks.isVariant(site.written())
            ? List.of(type, Objects.requireNonNull(site.written()).getMember())
            : List.of(type);
    Outline known = found.get(key);
    if (known == null) {
      known = type.isEnumType() ? constants(leaf) : look(leaf, type, site);
      found.put(key, known);
    }
    return known;
  }

  private Outline look(ConvertedShape leaf, JavaType type, Site site) throws IOException {
    if (shapes.deserializerOf(type, site) instanceof Callbacks.Reading reader
        && !reader.type.hasRawClass(type.getRawClass())
        && reader.type.isTypeOrSubTypeOf(type.getRawClass())) {
      return shapes.shapeOf(reader.type, site);
    }
    JsonSerializer<?> writer = shapes.serializerOf(type, site);
    if (writer instanceof ReferenceTypeSerializer) {
      return shapes.shapeOf(type.getContentType(), site);
    } else if (writer instanceof JsonValueSerializer) {
      AnnotatedMember value = config.introspect(type).findJsonValueAccessor();
      return value == null || value.hasAnnotation(JsonSerialize.class)
          ? leaf
          : shapes.shapeOf(value.getType(), Site.NONE);
    } else if (writer instanceof BeanSerializerBase bean) {
      ObjectShape object = fieldsOf(type, site, bean);
      Map<String, JavaType> fields = new TreeMap<>();
      bean.properties().forEachRemaining(field -> fields.put(field.getName(), field.getType()));
      return object != null ? object : parts(leaf, fields, Site.NONE);
    } else if (writer instanceof StdDelegatingSerializer) {
      Converter<?, ?> converter = config.introspect(type).findSerializationConverter();
      return converter == null
          ? leaf
          : shapes.shapeOf(converter.getOutputType(config.getTypeFactory()), Site.NONE);
    } else if (writer instanceof ContainerSerializer && type.isArrayType()) {
      return container(type, true, shapes.shapeOf(type.getContentType(), site));
    }
    Map<String, JavaType> parameters = new TreeMap<>();
    type.getBindings()
        .getTypeParameters()
        .forEach(each -> parameters.put("parameter " + (parameters.size() + 1), each));
    Outline outline =
        writer.getClass().getName().startsWith("com.fasterxml.")
            ? parts(leaf, parameters, site)
            : leaf;
    if (writer instanceof MapEntrySerializer
        && Structure.isOfJdk(type.getRawClass())
        && outline instanceof ContainerOutline entry) {
      entry.entryValue = "in parameter 2";
    }
    return outline;
  }

  /**
   * For a leaf such as a multimap, of whose parts only the types are known, and not where they
   * stand.
   */
  Outline parts(ConvertedShape leaf, Map<String, JavaType> types, Site site) throws IOException {
    Map<String, Shape> parts = new TreeMap<>();
    for (Map.Entry<String, JavaType> each : types.entrySet()) {
      parts.put("in " + each.getKey(), shapes.shapeOf(each.getValue(), site));
    }
    Supplier<List<Outline.Member>> members =
        () ->
            parts.entrySet().stream()
                .map(
                    each ->
                        new Outline.Member(
                            each.getKey(),
                            Set.of(),
                            leaf.kind(),
                            each.getValue().outline(),
                            null,
                            false))
                .toList();
    return parts.isEmpty() ? leaf : new ContainerOutline(leaf.kind(), members, List::of);
  }

  Outline container(JavaType type, boolean keepsOrder, Shape content) {
    return new ContainerOutline(
        ContainerOutline.kindOf(type.isMapLikeType(), keepsOrder),
        () -> List.of(content.asMember("")),
        () -> type.isMapLikeType() ? keys(type.getKeyType().getRawClass()) : List.of());
  }

  List<EnumConstant> keys(Class<?> type) {
    Shape map = shapes.mapKeyedBy(type);
    return EnumConstant.allOf(
        type, key -> binding.trace(map, Map.of(key, "a"), Map.of()).children.get(0).name);
  }

  Outline constants(ConvertedShape leaf) {
    return constants(leaf.declared.getRawClass(), leaf, UnaryOperator.identity());
  }

  private Outline constants(Class<?> type, Shape written, UnaryOperator<Object> coding) {
    EnumConstant.Printer printer =
        constant -> {
          Node json = binding.trace(written, coding.apply(constant), Map.of());
          return json.isScalar() ? json.text : json.toJson();
        };
    return new ContainerOutline("converted", List::of, () -> EnumConstant.allOf(type, printer));
  }

  private Shape subtypes(
      ConvertedShape leaf, JavaType base, TypeSerializer ids, @Nullable AnnotatedMember field)
      throws IOException {
    OneOfShape all = new OneOfShape(binding, ids, false, leaf);
    TypeIdResolver names = ids.getTypeIdResolver();
    for (NamedType each :
        binding.mapper.getSubtypeResolver().collectAndResolveSubtypesByClass(config, field, base)) {
      Class<?> raw = each.getType();
      if (MapperShapes.isConcreteSubtype(raw, base)) {
        String id = names == null ? raw.getSimpleName() : names.idFromValueAndType(null, raw);
        JavaType subtype = config.getTypeFactory().constructSpecializedType(base, raw, true);
        all.add(id, subtype, shapes.subtypeShape(subtype));
      }
    }
    return all;
  }
}
