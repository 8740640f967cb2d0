package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JacksonAnnotationsInside;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.Base64Variants;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.util.ClassUtil;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.ConversionCode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Array;
import java.lang.reflect.Method;
import java.text.SimpleDateFormat;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TimeZone;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Annotations and a mapper's settings as facts of a {@link Form}. All count but those that are
 * listed here. What is at its default is left out, so a Jackson that has more of them changes
 * nothing.
 */
final class Declarations {
  /** These choose names, fields, subtypes or defaults, all of which an entry has by themselves. */
  private static final Pattern SAFE_ANNOTATIONS =
      Pattern.compile(
          "Json(Property\\w*|Alias|Getter|Setter|Creator|Include\\w*|Ignore\\w*|AutoDetect|Naming"
              + "|ClassDescription|POJOBuilder|SubTypes|TypeName|Value|Key|AnyGetter|AnySetter"
              + "|Unwrapped|EnumDefaultValue|Merge|View)|JacksonAnnotationsInside");

  /** These are recorded by their effect, which a module or a setting can have as well. */
  private static final Pattern KNOWN_BY_EFFECT =
      Pattern.compile("Json(Format|Serialize|Deserialize)");

  /** A sealed type has these without asking. */
  private static final Set<String> USUAL_TYPE_IDS = Set.of("use=NAME", "property=@type");

  /** These decide what fails, or how the same JSON is laid out. */
  private static final Pattern SAFE_FEATURES =
      Pattern.compile(
          "(FAIL_ON|ACCEPT|EAGER|READ_UNKNOWN|CLOSE|FLUSH|INDENT|ORDER)_.*|WRAP_EXCEPTIONS");

  private Declarations() {}

  static boolean mayChangeMeaning(Annotation annotation) {
    Class<?> type = annotation.annotationType();
    return type.isAnnotationPresent(JacksonAnnotation.class)
        && !type.isAnnotationPresent(JacksonAnnotationsInside.class)
        && !SAFE_ANNOTATIONS.matcher(type.getSimpleName()).matches()
        && !KNOWN_BY_EFFECT.matcher(type.getSimpleName()).matches();
  }

  /** Returns a class's annotations as Jackson has merged them with its parents' and mix-ins'. */
  static List<Annotation> on(SerializationConfig config, JavaType type) {
    var merged = config.introspectClassAnnotations(type).getClassAnnotations();
    return ClassUtil.findRawSuperTypes(type.getRawClass(), null, true).stream()
        .flatMap(c -> Stream.concat(Stream.of(c), Stream.ofNullable(config.findMixInClassFor(c))))
        .flatMap(Declarations::typesOn)
        .distinct()
        .<Annotation>flatMap(each -> Stream.ofNullable(merged.get(each)))
        .toList();
  }

  private static Stream<Class<? extends Annotation>> typesOn(Class<?> place) {
    return Stream.of(place.getAnnotations())
        .map(Annotation::annotationType)
        .flatMap(
            type ->
                type.isAnnotationPresent(JacksonAnnotationsInside.class)
                    ? typesOn(type)
                    : Stream.of(type));
  }

  static Optional<String> describe(Annotation annotation, ClassFiles files) {
    Set<String> parts = new TreeSet<>();
    for (Method attribute : annotation.annotationType().getDeclaredMethods()) {
      try {
        Object value = attribute.trySetAccessible() ? Creator.call(attribute, annotation) : null;
        if (!Objects.deepEquals(value, attribute.getDefaultValue())) {
          parts.add(attribute.getName() + "=" + textOf(value, files));
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return parts.removeAll(USUAL_TYPE_IDS) && parts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "@%s(%s)"
                .formatted(annotation.annotationType().getSimpleName(), String.join(" ", parts)));
  }

  private static String textOf(@Nullable Object value, ClassFiles files) {
    if (value instanceof Class<?> type) {
      boolean isHandler =
          !ConversionCode.isLibrary(type)
              && ClassUtil.findRawSuperTypes(type, null, false).stream()
                  .anyMatch(parent -> parent.getName().startsWith("com.fasterxml."));
      return isHandler ? ConversionCode.ofHandler(files, type).digest() : type.getSimpleName();
    } else if (value instanceof Annotation inner) {
      return describe(inner, files).orElse("");
    }
    return value != null && value.getClass().isArray()
        ? IntStream.range(0, Array.getLength(value))
            .mapToObj(i -> textOf(Array.get(value, i), files))
            .toList()
            .toString()
        : String.valueOf(value);
  }

  /** Returns the format that a field's annotation or the mapper gives a type. */
  static List<String> formatOf(ObjectMapper mapper, JavaType type, MapperShapes.Site site) {
    JsonFormat.Value format = Conversions.formatOf(mapper, type, site);
    List<String> facts = new ArrayList<>();
    if (format.hasPattern()) {
      facts.add("pattern " + format.getPattern());
    }
    if (format.hasLocale()) {
      // Releases of Jackson split a locale's name differently.
      facts.add(
          "locale " + format.getLocale().toString().replace('-', '_').toLowerCase(Locale.ROOT));
    }
    if (format.hasTimeZone()) {
      facts.addAll(zone(format.getTimeZone()));
    }
    return facts;
  }

  /** UTC is Jackson's default, under any of its names. */
  static List<String> zone(TimeZone zone) {
    return zone.hasSameRules(TimeZone.getTimeZone(ZoneOffset.UTC))
        ? List.of()
        : List.of("time zone " + zone.getID());
  }

  /** For code of which nothing tells which settings it heeds. */
  static List<String> settingsOf(ObjectMapper mapper) {
    SerializationConfig config = mapper.getSerializationConfig();
    List<String> facts = new ArrayList<>(zone(config.getTimeZone()));
    if (config.getDateFormat() instanceof SimpleDateFormat dates) {
      facts.add("date format " + dates.toPattern());
      facts.addAll(zone(dates.getTimeZone()));
    }
    if (!config.getBase64Variant().equals(Base64Variants.getDefaultVariant())) {
      facts.add("Base64 " + config.getBase64Variant());
    }
    for (SerializationFeature each : SerializationFeature.values()) {
      addFeature(facts, each, mapper.isEnabled(each), each.enabledByDefault());
    }
    for (DeserializationFeature each : DeserializationFeature.values()) {
      addFeature(facts, each, mapper.isEnabled(each), each.enabledByDefault());
    }
    return facts;
  }

  private static void addFeature(List<String> facts, Enum<?> feature, boolean is, boolean usually) {
    if (is != usually && !SAFE_FEATURES.matcher(feature.name()).matches()) {
      facts.add((is ? "" : "no ") + feature.name());
    }
  }
}
