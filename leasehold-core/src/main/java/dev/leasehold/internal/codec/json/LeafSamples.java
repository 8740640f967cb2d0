package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.json.MapperShapes.Site;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.SimpleDateFormat;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TimeZone;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The facts of a {@link Form} about a leaf that Jackson's own code writes. A module can give that
 * code a format which no setting shows, so they include what it writes for a fixed value. Tables'
 * entries hold the results, so these values never change.
 */
final class LeafSamples {
  private static final ZonedDateTime TIME = ZonedDateTime.parse("2001-02-03T16:05:06.789Z");

  /** A zone may agree with UTC only in winter, or only in some years. */
  private static final List<ZonedDateTime> OTHER_TIMES =
      List.of(TIME.plusMonths(5), TIME.plusYears(20), TIME.plusYears(20).plusMonths(5));

  private LeafSamples() {}

  static boolean isTime(Class<?> type) {
    return (type.getPackageName().equals("java.time") || isInstant(type)) && sampleOf(type) != null;
  }

  private static boolean isInstant(Class<?> type) {
    return Stream.of(
            Instant.class, OffsetDateTime.class, ZonedDateTime.class, Date.class, Calendar.class)
        .anyMatch(each -> each.isAssignableFrom(type));
  }

  private static @Nullable Object sampleOf(Class<?> type) {
    return sampleOf(type, TIME);
  }

  private static @Nullable Object sampleOf(Class<?> type, ZonedDateTime time) {
    // Jackson prints a java.sql.Time in each JVM's own zone, and reads it there too.
    if (Date.class.isAssignableFrom(type) && !type.getName().equals("java.sql.Time")) {
      try {
        return type.getConstructor(long.class).newInstance(time.toInstant().toEpochMilli());
      } catch (ReflectiveOperationException isAnotherSubclass) {
        return null;
      }
    }
    return Stream.of(
            time,
            time.toInstant(),
            time.toOffsetDateTime(),
            time.toOffsetDateTime().toOffsetTime(),
            time.toLocalDateTime(),
            time.toLocalDate(),
            time.toLocalTime(),
            Year.from(time),
            YearMonth.from(time),
            MonthDay.from(time),
            GregorianCalendar.from(time),
            Duration.parse("PT49H2M3.456S"),
            Period.of(1, 2, 3),
            (byte) 100,
            (short) 100,
            100,
            100L,
            BigInteger.valueOf(100),
            new BigDecimal("100.25"),
            new byte[] {-5, -1, -2})
        .filter(ScalarShape.boxed(type)::isInstance)
        .findFirst()
        .orElse(null);
  }

  static List<String> ofValue(MapperShapes shapes, JavaType type, Site site) throws IOException {
    ObjectMapper mapper = shapes.binding.mapper;
    Class<?> raw = type.getRawClass();
    if (raw == Object.class || raw == Number.class) {
      return ofUntyped(mapper);
    }
    Object sample = sampleOf(raw);
    List<String> facts = new ArrayList<>(Declarations.formatOf(mapper, type, site));
    if (sample == null) {
      if (!Structure.isOfJdk(raw) && !type.isTypeOrSubTypeOf(JsonNode.class)) {
        facts.addAll(Declarations.settingsOf(mapper));
      }
      return raw == String.class ? List.of() : facts;
    }
    Shape leaf =
        site.written() instanceof BeanPropertyWriter output
                && output.getType().equals(type)
                && Handlers.ofField(shapes, site).own().isEmpty()
            ? Conversions.of(shapes.binding, new OpenedWriter(output), null, site)
            : Conversions.of(shapes.binding, type, site);
    Node written = shapes.binding.trace(leaf, sample, Map.of());
    boolean isStandard = spells(written.text, sample, TIME);
    for (ZonedDateTime time : OTHER_TIMES) {
      Object other = Objects.requireNonNull(sampleOf(raw, time));
      isStandard &= spells(shapes.binding.trace(leaf, other, Map.of()).text, other, time);
    }
    if (isStandard) {
      return List.of();
    }
    JsonFormat.Value format = Conversions.formatOf(mapper, type, site);
    if (isInstant(raw) && written.kind == Node.Kind.TEXT && !format.hasTimeZone()) {
      facts.addAll(Declarations.zone(mapper.getSerializationConfig().getTimeZone()));
      facts.addAll(zonesOfFormats(mapper, raw, shapes.serializerOf(type, site)));
    }
    facts.add("like " + steady(written.isScalar() ? written.text : written.toJson(), sample));
    return facts;
  }

  static List<String> ofKey(MapperShapes shapes, JavaType type) throws IOException {
    Object sample = type.isJavaLangObject() ? null : sampleOf(type.getRawClass());
    if (sample == null) {
      return List.of();
    }
    Class<?> raw = type.getRawClass();
    String text = keyOf(shapes, raw, sample);
    boolean isStandard = spells(text, sample, TIME);
    for (ZonedDateTime time : OTHER_TIMES) {
      Object other = Objects.requireNonNull(sampleOf(raw, time));
      isStandard &= spells(keyOf(shapes, raw, other), other, time);
    }
    if (isStandard) {
      return List.of();
    }
    List<String> facts = new ArrayList<>(List.of("keys like " + steady(text, sample)));
    Object writer = shapes.provider.findKeySerializer(type, null);
    facts.addAll(zonesOfFormats(shapes.binding.mapper, raw, writer));
    return facts;
  }

  private static String keyOf(MapperShapes shapes, Class<?> type, Object key) throws IOException {
    Shape map = shapes.mapKeyedBy(type);
    return shapes.binding.trace(map, Map.of(key, "a"), Map.of()).children.get(0).name;
  }

  /** A format has a zone of its own, which no number of samples would tell from all others. */
  private static List<String> zonesOfFormats(ObjectMapper mapper, Class<?> type, Object writer) {
    List<Object> formats = new ArrayList<>();
    Structure.of(writer.getClass()).declared().stream()
        .flatMap(field -> Stream.ofNullable(Structure.read(field, writer)))
        .forEach(formats::add);
    if ((Date.class.isAssignableFrom(type) || Calendar.class.isAssignableFrom(type))
        && formats.stream().noneMatch(SimpleDateFormat.class::isInstance)) {
      formats.add(mapper.getSerializationConfig().getDateFormat());
    }
    List<String> facts = new ArrayList<>();
    for (Object each : formats) {
      if (each instanceof SimpleDateFormat format) {
        facts.addAll(Declarations.zone(format.getTimeZone()));
      } else if (each instanceof DateTimeFormatter format && format.getZone() != null) {
        facts.addAll(Declarations.zone(TimeZone.getTimeZone(format.getZone())));
      }
    }
    return facts;
  }

  /** Returns where the classes that numbers and arrays read as are not the library's choice. */
  private static List<String> ofUntyped(ObjectMapper mapper) {
    return Stream.of(DeserializationFeature.values())
        .filter(each -> each.name().startsWith("USE_"))
        .filter(
            each ->
                mapper.isEnabled(each)
                    != (each == DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS))
        .map(each -> (mapper.isEnabled(each) ? "" : "no ") + each.name())
        .toList();
  }

  /** Whether a text is the standard one, which means the same to every reader. */
  private static boolean spells(String text, Object sample, ZonedDateTime time) {
    if (sample instanceof byte[] bytes) {
      return text.equals(Base64.getEncoder().encodeToString(bytes));
    }
    try {
      return isInstant(sample.getClass())
          ? ZonedDateTime.parse(text).isEqual(time)
          : text.equals(sample.toString());
    } catch (DateTimeException hasAnotherFormat) {
      return false;
    }
  }

  /** The names of months and zones, and the spaces around them, differ between JDKs. */
  private static String steady(String text, Object sample) {
    return isTime(sample.getClass()) ? text.replaceAll("\\P{Nd}+", " ").trim() : text;
  }
}
