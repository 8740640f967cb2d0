package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyMetadata;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.BeanSerializerFactory;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.Converter;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.ConversionCode;
import dev.leasehold.internal.codec.json.MapperShapes.Site;
import java.lang.annotation.Annotation;
import java.lang.reflect.Executable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The serializers, deserializers and converters that a mapper has for a field or a type, whether an
 * annotation, a mix-in or a module has put them there.
 */
record Handlers(List<Object> writing, List<Object> reading) {
  private Handlers() {
    this(new ArrayList<>(), new ArrayList<>());
  }

  static Handlers ofField(MapperShapes shapes, Site site) throws JsonMappingException {
    Handlers all = new Handlers();
    if (site.written() instanceof BeanPropertyWriter output) {
      add(all.writing, output);
      add(all.writing, output.getSerializer());
    }
    if (site.read() instanceof SettableBeanProperty input) {
      add(all.reading, input.getValueDeserializer());
    }
    for (AnnotatedMember member : membersOf(site)) {
      all.addDeclared(shapes, member);
    }
    return all;
  }

  private void addDeclared(MapperShapes shapes, AnnotatedMember on) throws JsonMappingException {
    var out = shapes.provider;
    AnnotationIntrospector marks = out.getAnnotationIntrospector();
    add(writing, out.serializerInstance(on, marks.findSerializer(on)));
    add(writing, out.serializerInstance(on, marks.findContentSerializer(on)));
    add(writing, out.serializerInstance(on, marks.findKeySerializer(on)));
    add(writing, out.serializerInstance(on, marks.findNullSerializer(on)));
    add(writing, out.converterInstance(on, marks.findSerializationConverter(on)));
    add(writing, out.converterInstance(on, marks.findSerializationContentConverter(on)));
    if (marks.findKeySerializer(on) != null || marks.findNullSerializer(on) != null) {
      writing.add(Part.ONLY);
    }
    var in = shapes.context;
    marks = in.getAnnotationIntrospector();
    add(reading, in.deserializerInstance(on, marks.findDeserializer(on)));
    add(reading, in.deserializerInstance(on, marks.findContentDeserializer(on)));
    add(reading, in.keyDeserializerInstance(on, marks.findKeyDeserializer(on)));
    add(reading, in.converterInstance(on, marks.findDeserializationConverter(on)));
    add(reading, in.converterInstance(on, marks.findDeserializationContentConverter(on)));
  }

  /** Stands among the handlers if one of them writes only keys or nulls. */
  private enum Part {
    ONLY
  }

  static Handlers ofType(MapperShapes shapes, JavaType type, Site site)
      throws JsonMappingException {
    Handlers all = new Handlers();
    add(all.writing, shapes.serializerOf(type, site));
    try {
      add(all.reading, shapes.deserializerOf(type, site));
    } catch (JsonMappingException onlyItsFieldReadsIt) {
      // The field's own handlers have been noted.
    }
    return all;
  }

  static Handlers ofKey(MapperShapes shapes, JavaType type, Site site) throws JsonMappingException {
    Handlers all = new Handlers();
    add(all.writing, shapes.provider.findKeySerializer(type, site.written()));
    try {
      add(all.reading, shapes.context.findKeyDeserializer(type, site.read()));
    } catch (JsonMappingException onlyItsFieldReadsIt) {
      // The field's own handlers have been noted.
    }
    return all;
  }

  private static void add(List<Object> all, @Nullable Object handler) {
    if (handler == null) {
      return;
    }
    all.add(handler instanceof JsonSerializer<?> writer ? Callbacks.plain(writer) : handler);
    if (handler instanceof StdDelegatingSerializer
        || handler instanceof StdDelegatingDeserializer) {
      // Neither has a public way to its converter.
      Structure.of(handler.getClass()).declared().stream()
          .filter(field -> field.getType() == Converter.class)
          .forEach(field -> add(all, Structure.read(field, handler)));
    } else if (handler instanceof JsonDeserializer<?> reader) {
      add(all, reader.getDelegatee());
    }
  }

  /** Returns those that are the application's. */
  List<Object> own() {
    return Stream.concat(writing.stream(), reading.stream())
        .filter(handler -> !ConversionCode.isLibrary(handler.getClass()))
        .toList();
  }

  /** False if the application's code writes all of the value by itself. */
  boolean reachJackson(ClassFiles files) {
    List<Object> writers = own().stream().filter(writing::contains).toList();
    return writers.isEmpty()
        || writing.contains(Part.ONLY)
        || own().stream().anyMatch(each -> ConversionCode.ofHandler(files, each).usesMapper())
        || own().stream().noneMatch(reading::contains);
  }

  static @Nullable TypeSerializer typeIdsOf(
      MapperShapes shapes, JavaType type, @Nullable AnnotatedMember field)
      throws JsonMappingException {
    return field == null || type.getContentType() != null
        ? shapes.provider.findTypeSerializer(type)
        : BeanSerializerFactory.instance.findPropertyTypeSerializer(
            type, shapes.provider.getConfig(), field);
  }

  /** Returns the constructors and factories that Jackson may give one value of some class. */
  static List<Executable> creatorsOf(MapperShapes shapes, JavaType type, Class<?> argument) {
    return takingOneValue(shapes, type)
        .filter(
            each ->
                ScalarShape.boxed(each.getRawParameterType(0))
                    .isAssignableFrom(ScalarShape.boxed(argument)))
        .map(each -> (Executable) each.getMember())
        .toList();
  }

  /** Returns those with {@code JsonCreator}, whatever they take, or else {@link #creatorsOf}. */
  static List<Executable> preferredCreatorsOf(
      MapperShapes shapes, JavaType type, Class<?> argument) {
    List<Executable> marked =
        takingOneValue(shapes, type)
            .filter(each -> each.hasAnnotation(JsonCreator.class))
            .filter(
                each ->
                    List.of(JsonCreator.Mode.DEFAULT, JsonCreator.Mode.DELEGATING)
                        .contains(each.getAnnotation(JsonCreator.class).mode()))
            .map(each -> (Executable) each.getMember())
            .toList();
    return marked.isEmpty() ? creatorsOf(shapes, type, argument) : marked;
  }

  private static Stream<AnnotatedWithParams> takingOneValue(MapperShapes shapes, JavaType type) {
    BeanDescription bean = shapes.context.getConfig().introspect(type);
    return Stream.<AnnotatedWithParams>concat(
            bean.getConstructors().stream(), bean.getFactoryMethods().stream())
        .filter(each -> each.getParameterCount() == 1);
  }

  static Site siteOf(AnnotatedMember member) {
    BeanProperty property =
        new BeanProperty.Std(
            PropertyName.NO_NAME, member.getType(), null, member, PropertyMetadata.STD_OPTIONAL);
    return new Site(property, property, false);
  }

  /** Jackson has merged in those of mix-ins, bundles and the field's other accessors. */
  @SuppressWarnings("deprecation") // Nothing else lists them.
  static List<Annotation> annotationsOf(Site site) {
    List<Annotation> all = new ArrayList<>();
    membersOf(site).stream()
        .flatMap(member -> Stream.ofNullable(member.getAllAnnotations()))
        .forEach(found -> found.annotations().forEach(all::add));
    return all;
  }

  private static List<AnnotatedMember> membersOf(Site site) {
    return Stream.concat(Stream.ofNullable(site.written()), Stream.ofNullable(site.read()))
        .map(BeanProperty::getMember)
        .filter(Objects::nonNull)
        .toList();
  }
}
