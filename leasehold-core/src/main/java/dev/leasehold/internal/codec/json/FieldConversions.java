package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyMetadata;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.std.ContainerDeserializerBase;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.ContainerSerializer;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the fields that Jackson treats otherwise than their declared types alone would have it. */
final class FieldConversions {
  private FieldConversions() {}

  /** Whether an annotation or a module has given a field, or its elements, a form of its own. */
  static boolean isConverted(
      MapperShapes shapes,
      BeanPropertyWriter output,
      SettableBeanProperty input,
      MapperShapes.Site site) {
    AnnotationIntrospector annotations = shapes.provider.getAnnotationIntrospector();
    AnnotationIntrospector reading = shapes.context.getAnnotationIntrospector();
    AnnotatedMember written = output.getMember();
    AnnotatedMember read = input.getMember();
    if (Stream.of(
            annotations.findKeySerializer(written),
            annotations.findPolymorphicTypeInfo(shapes.provider.getConfig(), written),
            annotations.findSubtypes(written),
            reading.findDeserializer(read),
            reading.findContentDeserializer(read),
            reading.findKeyDeserializer(read),
            reading.findDeserializationConverter(read),
            reading.findDeserializationContentConverter(read),
            written.getAnnotation(JsonSerialize.class))
        .anyMatch(Objects::nonNull)) {
      return true;
    }
    try {
      return hasOwnSerializer(shapes, output, site)
          || !isUsual(shapes, input.getValueDeserializer(), input.getType(), site);
    } catch (JsonMappingException onlyTheFieldCan) {
      return true;
    }
  }

  /** Whether its JSON, or that of its elements, is up to other code than its type's. */
  static boolean hasOwnSerializer(
      MapperShapes shapes, BeanPropertyWriter output, MapperShapes.Site site)
      throws JsonMappingException {
    AnnotationIntrospector annotations = shapes.provider.getAnnotationIntrospector();
    AnnotatedMember written = output.getMember();
    return Stream.of(
                annotations.findSerializer(written),
                annotations.findContentSerializer(written),
                annotations.findSerializationConverter(written),
                annotations.findSerializationContentConverter(written))
            .anyMatch(Objects::nonNull)
        || !isUsual(shapes, output.getSerializer(), output.getType(), site);
  }

  private static boolean isUsual(
      MapperShapes shapes, @Nullable JsonSerializer<?> own, JavaType type, MapperShapes.Site site)
      throws JsonMappingException {
    return own == null
        || (Callbacks.plain(own).getClass() == shapes.serializerOf(type, site).getClass()
            && (!(own instanceof ContainerSerializer<?> container)
                || type.getContentType() == null
                || isUsual(shapes, container.getContentSerializer(), type.getContentType(), site)));
  }

  private static boolean isUsual(
      MapperShapes shapes, @Nullable JsonDeserializer<?> own, JavaType type, MapperShapes.Site site)
      throws JsonMappingException {
    return own == null
        || (own.getClass() == shapes.deserializerOf(type, site).getClass()
            && (!(own instanceof ContainerDeserializerBase<?> container)
                || type.getContentType() == null
                || isUsual(
                    shapes, container.getContentDeserializer(), type.getContentType(), site)));
  }

  /** Whether only Jackson's reading of the whole object can read a field. */
  static boolean needsItsHolder(SettableBeanProperty input) {
    PropertyMetadata rules = input.getMetadata();
    return rules.getMergeInfo() != null
        || replacesNull(rules.getValueNulls())
        || replacesNull(rules.getContentNulls())
        || ClassUtil.isNonStaticInnerClass(input.getType().getRawClass())
        || (input.hasValueTypeDeserializer()
            && input.getValueTypeDeserializer().getTypeInclusion()
                == JsonTypeInfo.As.EXTERNAL_PROPERTY);
  }

  private static boolean replacesNull(@Nullable Nulls rule) {
    return rule != null && rule != Nulls.SET && rule != Nulls.DEFAULT;
  }
}
