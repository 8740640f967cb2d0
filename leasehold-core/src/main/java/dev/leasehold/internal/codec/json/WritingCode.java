package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ReachedClasses;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.text.SimpleDateFormat;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The code and the settings that take part in writing a type, which its outline does not show. */
final class WritingCode {
  /** Annotations that only reading heeds, or whose whole effect is in the outline. */
  private static final Pattern OUTLINED =
      Pattern.compile(
          "Json(Property|PropertyOrder|Alias|Creator|Ignore\\w*|SubTypes|TypeName|Naming|Setter"
              + "|AutoDetect|Deserialize|POJOBuilder)");

  private final Set<Class<?>> classes;
  private final Set<Class<?>> code = new HashSet<>();
  private long settings;

  WritingCode(Binding binding) {
    classes = ArgumentForm.classesIn(binding.types());
    for (Class<?> type : classes) {
      if (isOfApplication(type)) {
        Stream.of(
                new AnnotatedElement[] {type}, type.getDeclaredFields(), type.getDeclaredMethods())
            .flatMap(Stream::of)
            .forEach(place -> noteAnnotations(type, place));
        Structure.of(type).compared().forEach(inherited -> noteAnnotations(type, inherited));
        Stream.of(type.getMethods()).forEach(inherited -> noteAnnotations(type, inherited));
      }
    }
    if (binding instanceof MapperBinding mapped) {
      noteMapper(mapped.mapper);
    }
  }

  /** Notes that a method of a class makes what is written for one of its fields. */
  void noteGetterOf(Class<?> type) {
    code.add(type);
  }

  boolean isEmpty() {
    return code.isEmpty();
  }

  long digest() {
    long digest = settings + code.stream().mapToLong(ReachedClasses::digestFrom).sum();
    for (Class<?> type : classes) {
      // Such code may go by the names in any class, as the digest of an encrypted value does.
      if (!code.isEmpty() && isOfApplication(type)) {
        for (Field field : type.getDeclaredFields()) {
          digest += Digest.ofText(field.toString());
        }
      }
    }
    return digest;
  }

  private void noteAnnotations(Class<?> type, AnnotatedElement place) {
    for (Annotation annotation : place.getAnnotations()) {
      Class<?> sort = annotation.annotationType();
      if (sort.getName().startsWith("com.fasterxml.")
          && !OUTLINED.matcher(sort.getSimpleName()).matches()) {
        code.add(type);
      }
      if (annotation instanceof JsonSerialize by) {
        Stream.<Class<?>>of(
                by.using(),
                by.contentUsing(),
                by.keyUsing(),
                by.nullsUsing(),
                by.converter(),
                by.contentConverter())
            .filter(WritingCode::isOfApplication)
            .forEach(code::add);
      }
    }
  }

  private void noteMapper(ObjectMapper mapper) {
    SerializationConfig config = mapper.getSerializationConfig();
    settings =
        Digest.ofText(
            List.of(
                    config.getSerializationFeatures(),
                    mapper.getFactory().getGeneratorFeatures(),
                    config.getDefaultPropertyInclusion(),
                    config.getTimeZone().getID(),
                    config.getBase64Variant(),
                    config.getDateFormat() instanceof SimpleDateFormat own ? own.toPattern() : "")
                .toString());
    SerializerProvider provider = mapper.getSerializerProviderInstance();
    for (Class<?> type : classes) {
      if (config.findConfigOverride(type) != null) {
        settings +=
            Digest.ofText(
                config.getDefaultPropertyFormat(type)
                    + " "
                    + config.getDefaultPropertyInclusion(type));
      }
      Stream.ofNullable(mapper.findMixInClassFor(type)).forEach(code::add);
      try {
        for (Object writer :
            List.of(provider.findValueSerializer(type), provider.findKeySerializer(type, null))) {
          if (isOfApplication(writer.getClass())) {
            code.add(writer.getClass());
          }
        }
      } catch (JsonMappingException | IllegalArgumentException neverWritten) {
        // A write that meets this class reports why.
      }
    }
  }

  private static boolean isOfApplication(Class<?> type) {
    return !Structure.isOfJdk(type)
        && !type.getName().startsWith("com.fasterxml.")
        && !type.getPackageName().equals(WritingCode.class.getPackageName());
  }
}
