package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.math.MathContext;
import java.net.URI;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.text.DecimalFormat;
import java.text.MessageFormat;
import java.text.SimpleDateFormat;
import java.time.Clock;
import java.time.DateTimeException;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.chrono.Chronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import java.util.Base64;
import java.util.BitSet;
import java.util.Calendar;
import java.util.Currency;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.TimeZone;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Texts for the JDK's values that are the same in every JVM. They are part of a stored format. */
final class SettingTexts {
  private static final List<Class<?>> PRINTED =
      List.of(
          Locale.class,
          Charset.class,
          Currency.class,
          MathContext.class,
          URI.class,
          ByteOrder.class,
          BitSet.class,
          HexFormat.class,
          WeekFields.class,
          Chronology.class);

  private static final PerClass<Boolean> IS_PRINTED =
      new PerClass<>(
          type ->
              Structure.of(type).kind == Structure.Kind.SCALAR
                  || PRINTED.stream().anyMatch(each -> each.isAssignableFrom(type)));

  private static final Pattern DEFAULT_FOR_PARSING =
      Pattern.compile("java\\.time\\.format\\.\\w+\\$DefaultValueParser@[0-9a-f]+");
  private static final ZonedDateTime SAMPLE_TIME =
      ZonedDateTime.of(2027, 3, 14, 15, 26, 53, 0, ZoneOffset.UTC);

  private SettingTexts() {}

  /** Returns null for any other object. */
  @SuppressWarnings("JavaUtilDate") // The application has chosen it.
  static @Nullable String of(Object value) {
    if (value instanceof String || value instanceof Long || value instanceof Integer) {
      return value.toString();
    } else if (value instanceof Double || value instanceof Float) {
      // JDKs print some fractions with different digits.
      return Double.toHexString(((Number) value).doubleValue());
    } else if (value instanceof Enum<?> constant) {
      return constant.name();
    } else if (value instanceof DateTimeFormatter format) {
      return patternOf(format) + " " + format.getZone();
    } else if (value instanceof SimpleDateFormat format) {
      // One that reads a zone's name keeps the last that it has read.
      boolean namesZone = format.toPattern().replaceAll("'[^']*'", "").contains("z");
      return format.toPattern() + (namesZone ? "" : " " + format.getTimeZone().getID());
    } else if (value instanceof DecimalFormat format) {
      return ofNumbers(format);
    } else if (value instanceof MessageFormat format) {
      return format.toPattern();
    } else if (value instanceof TimeZone zone) {
      return zone.getID();
    } else if (value instanceof Calendar calendar) {
      return calendar.getCalendarType() + " " + calendar.getTimeZone().getID();
    } else if (value instanceof Clock clock) {
      return clock.getZone().getId();
    } else if (value instanceof Date date) {
      return Long.toString(date.getTime());
    } else if (value instanceof Pattern pattern) {
      return pattern.pattern() + " " + pattern.flags();
    } else if (value instanceof Base64.Encoder encoder) {
      byte[] overOneLine = new byte[58];
      Arrays.fill(overOneLine, (byte) -1);
      return encoder.encodeToString(overOneLine);
    } else if (value instanceof Class<?> type) {
      return ConversionCode.isLibrary(type) || type.isPrimitive() ? type.getName() : "class";
    }
    return IS_PRINTED.get(value.getClass()) ? value.toString() : null;
  }

  /** The JDK prints a default for parsing with an identity hash. Its effect takes that place. */
  static String patternOf(DateTimeFormatter format) {
    String printed = format.toString();
    String steady = DEFAULT_FOR_PARSING.matcher(printed).replaceAll("Default");
    if (steady.equals(printed)) {
      return printed;
    }
    try {
      TemporalAccessor read = format.parse(format.format(SAMPLE_TIME));
      return steady
          + Stream.of(ChronoField.values()).filter(read::isSupported).map(read::getLong).toList();
    } catch (DateTimeException readsNotItsOwnText) {
      return steady;
    }
  }

  /** JDKs spell the same pattern differently. */
  private static String ofNumbers(DecimalFormat format) {
    return List.of(
            format.getMultiplier(),
            format.getRoundingMode(),
            format.getMinimumFractionDigits(),
            format.getMaximumFractionDigits(),
            format.getDecimalFormatSymbols().getDecimalSeparator(),
            (format.getPositivePrefix() + "0" + format.getPositiveSuffix()).replaceAll("\\h", ""))
        .toString();
  }
}
