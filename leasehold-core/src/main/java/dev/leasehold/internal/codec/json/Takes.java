package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The words in which a table's entry says what a field can read, more exactly than its kind does.
 * They are stored, and let a tool that has no classes check a value.
 */
public final class Takes {
  /** All that its kind allows. */
  public static final String ALL = "all";

  /** Anything, since the field is listed in {@code Reinterpreted}. */
  public static final String CONVERTS = "converts";

  public static final String NULL = "null";

  /** An array, or an object with a listed subtype if it has one. Nothing stands in its place. */
  public static final String WHOLE = "whole";

  /** A collection with no element twice. */
  public static final String DISTINCT = "distinct";

  /** Comes before the word for a map's keys. */
  public static final String KEYS = "keys ";

  /** Comes before a time's pattern. */
  public static final String PATTERN = "pattern ";

  private static final Map<String, Class<?>> SCALARS =
      Stream.of(
              Long.class,
              Integer.class,
              Short.class,
              Byte.class,
              Double.class,
              Float.class,
              BigInteger.class,
              BigDecimal.class,
              Boolean.class,
              String.class,
              byte[].class,
              UUID.class,
              Instant.class,
              LocalDate.class,
              LocalTime.class,
              LocalDateTime.class,
              OffsetTime.class,
              OffsetDateTime.class,
              ZonedDateTime.class,
              Year.class,
              YearMonth.class,
              MonthDay.class,
              Duration.class,
              Period.class)
          .collect(Collectors.toMap(Class::getSimpleName, type -> type));

  private Takes() {}

  /** Returns the word for one of the JDK's scalars, which is its simple name, or {@link #ALL}. */
  static String scalar(Class<?> type) {
    Class<?> boxed = ScalarShape.boxed(type);
    return SCALARS.containsValue(boxed) ? boxed.getSimpleName() : ALL;
  }

  /** False if a word is a scalar's, and the library's own mapper cannot read some JSON as that. */
  public static boolean reads(String word, String json) {
    Class<?> type = SCALARS.get(word);
    return type == null || reads((JsonCodec<?>) JsonCodec.of(null, type), json);
  }

  /** Whether a codec can read some JSON. */
  public static boolean reads(JsonCodec<?> codec, String json) {
    try {
      var unused = codec.read(json.getBytes(StandardCharsets.UTF_8), false);
      return true;
    } catch (CodecException unreadable) {
      return false;
    }
  }

  /** False if a word is a pattern that is the same in every locale, and a text does not fit it. */
  public static boolean fitsPattern(String word, String text) {
    String pattern = word.startsWith(PATTERN) ? word.substring(PATTERN.length()) : null;
    try {
      if (pattern != null && NamedDates.isNumeric(pattern)) {
        var unused = DateTimeFormatter.ofPattern(pattern, Locale.ROOT).parse(text);
      }
      return true;
    } catch (DateTimeException misses) {
      return false;
    }
  }
}
