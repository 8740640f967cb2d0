package dev.leasehold.internal.index;

import dev.leasehold.internal.wire.Buffer;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What an indexed field holds, which decides what a text in the JSON stands for. The ordinals are
 * stored, and every process that makes entries must file a text alike.
 */
enum FieldType {
  /** No class has the field. A text is a text, unless it looks like an instant. */
  UNKNOWN("anything"),
  /** The same, for a field whose class may store anything. */
  ANY("anything"),
  BOOLEAN("a boolean"),
  NUMBER("a number"),
  TEXT("a text"),
  UUID("a UUID"),
  INSTANT("an instant"),
  DATE("a LocalDate"),
  DATE_TIME("a LocalDateTime"),
  TIME("a LocalTime"),
  /** Kotlin's unsigned numbers are stored as the signed ones with the same bits. */
  UNSIGNED_BYTE("a number"),
  UNSIGNED_SHORT("a number"),
  UNSIGNED_INT("a number"),
  UNSIGNED_LONG("a number");

  private static final Map<String, FieldType> UNSIGNED =
      Map.of(
          "kotlin.UByte", UNSIGNED_BYTE,
          "kotlin.UShort", UNSIGNED_SHORT,
          "kotlin.UInt", UNSIGNED_INT,
          "kotlin.ULong", UNSIGNED_LONG);

  /** A longer number counts as missing, since the time to parse one grows with the square. */
  static final int LONGEST_NUMBER = 1000;

  /** It is above every finite double, and its {@code doubleValue()} is infinite. */
  private static final BigDecimal INFINITY = new BigDecimal("1E+309");

  private static final DateTimeFormatter WITH_ANY_OFFSET =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .appendPattern("[XXXXX][XXXX][X]")
          .toFormatter(Locale.ROOT);

  final String description;

  FieldType(String description) {
    this.description = description;
  }

  /**
   * Writes what a text stands for, or returns false if that has no place in the order, as NaN has
   * none. A text that names no time sorts among the times as it is spelt.
   */
  boolean put(Buffer out, String text) {
    switch (this) {
      case BOOLEAN -> {
        return putBoolean(out, text.strip());
      }
      case NUMBER, UNSIGNED_BYTE, UNSIGNED_SHORT, UNSIGNED_INT, UNSIGNED_LONG -> {
        return putNumber(out, text.strip());
      }
      case TEXT -> SortKeys.putPlainText(out, text);
      case UUID -> SortKeys.putPlainText(out, text.toLowerCase(Locale.ROOT));
      case INSTANT -> SortKeys.putInstant(out, withoutOffset(text));
      case DATE, DATE_TIME, TIME -> SortKeys.putLocalTime(out, asWritten(text));
      case UNKNOWN, ANY -> SortKeys.putText(out, text);
    }
    return true;
  }

  private static boolean putBoolean(Buffer out, String text) {
    boolean isTrue = text.equalsIgnoreCase("true");
    if (!isTrue && !text.equalsIgnoreCase("false")) {
      return false;
    }
    SortKeys.putBoolean(out, isTrue);
    return true;
  }

  private boolean putNumber(Buffer out, String text) {
    if (text.length() > LONGEST_NUMBER) {
      return false;
    }
    try {
      put(
          out,
          switch (text) {
            case "Infinity", "INF" -> INFINITY;
            case "-Infinity", "-INF" -> INFINITY.negate();
            default -> new BigDecimal(text);
          });
      return true;
    } catch (NumberFormatException noNumber) {
      return false;
    }
  }

  void put(Buffer out, long number) {
    if (number < 0 && isUnsigned()) {
      put(out, BigDecimal.valueOf(number));
    } else {
      SortKeys.putNumber(out, number);
    }
  }

  void put(Buffer out, BigDecimal number) {
    if (number.signum() < 0 && isUnsigned() && Math.abs((long) number.scale()) < Long.SIZE) {
      int bits =
          switch (this) {
            case UNSIGNED_BYTE -> Byte.SIZE;
            case UNSIGNED_SHORT -> Short.SIZE;
            case UNSIGNED_INT -> Integer.SIZE;
            default -> Long.SIZE;
          };
      SortKeys.putNumber(out, number.add(new BigDecimal(BigInteger.ONE.shiftLeft(bits))));
    } else {
      SortKeys.putNumber(out, number);
    }
  }

  private boolean isUnsigned() {
    return compareTo(UNSIGNED_BYTE) >= 0;
  }

  boolean isNumber() {
    return this == NUMBER || isUnsigned();
  }

  /** Returns the type of Kotlin's unsigned class of this name, or null for any other class. */
  static @Nullable FieldType ofUnsigned(String className) {
    return UNSIGNED.get(className);
  }

  /** Most instants are stored in UTC with their seconds, and need no parsing. */
  private static String withoutOffset(String text) {
    if (text.endsWith("Z") && text.indexOf(':') != text.lastIndexOf(':')) {
      return text;
    }
    int zone = text.indexOf('[');
    try {
      return OffsetDateTime.parse(zone < 0 ? text : text.substring(0, zone), WITH_ANY_OFFSET)
          .toInstant()
          .toString();
    } catch (DateTimeException noInstant) {
      return text;
    }
  }

  /** Returns a local time as the library's own mapper writes it. */
  private String asWritten(String text) {
    try {
      return switch (this) {
        case DATE -> text;
        case DATE_TIME -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(LocalDateTime.parse(text));
        default -> DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.parse(text));
      };
    } catch (DateTimeException noTime) {
      return text;
    }
  }

  /** Whether a query may name such a value, which is no text, for a field of this type. */
  boolean isComparableWith(FieldType value) {
    return this == UNKNOWN
        || this == ANY
        || this == value
        || (isNumber() && value == NUMBER)
        || (this == TEXT && value == UUID);
  }

  /** Returns the type of a value that a query may name, or {@link #ANY} for any other. */
  static FieldType of(Object value) {
    if (value instanceof Boolean) {
      return BOOLEAN;
    } else if (value instanceof Number || ofUnsigned(value.getClass().getName()) != null) {
      return NUMBER;
    } else if (value instanceof CharSequence
        || value instanceof Character
        || value instanceof Enum) {
      return TEXT;
    } else if (value instanceof java.util.UUID) {
      return UUID;
    } else if (value instanceof Instant
        || value instanceof OffsetDateTime
        || value instanceof ZonedDateTime
        || value.getClass() == Date.class) {
      return INSTANT;
    } else if (value instanceof LocalDate) {
      return DATE;
    }
    return value instanceof LocalDateTime ? DATE_TIME : value instanceof LocalTime ? TIME : ANY;
  }

  /** Spells such a value as the library's own mapper does, but an instant in UTC. */
  static String textOf(Object value) {
    if (value instanceof Enum<?> constant) {
      return constant.name();
    } else if (value instanceof OffsetDateTime time) {
      return time.toInstant().toString();
    } else if (value instanceof ZonedDateTime time) {
      return time.toInstant().toString();
    } else if (value instanceof Date time) {
      return time.toInstant().toString();
    } else if (value instanceof LocalDateTime time) {
      return DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time);
    } else if (value instanceof LocalTime time) {
      return DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    }
    return value.toString();
  }
}
