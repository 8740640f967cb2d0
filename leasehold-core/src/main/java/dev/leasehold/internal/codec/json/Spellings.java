package dev.leasehold.internal.codec.json;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.time.Period;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells another spelling of a stored scalar from another value. */
final class Spellings {
  private static final Pattern UUID_TEXT =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /**
   * A time of day, with or without a date: up to its minute, its seconds, its offset and its zone.
   */
  private static final Pattern TIME =
      Pattern.compile(
          "((?:[-+\\d]+T)?\\d\\d:\\d\\d)(?::(\\d\\d(?:\\.\\d+)?))?(Z|[-+][\\d:]+)?(\\[.+])?",
          Pattern.CASE_INSENSITIVE);

  private static final Pattern WITH_EXPONENT = Pattern.compile("-?\\d\\.\\d{1,20}E-?\\d{1,3}");

  /** What the JDK's locales put before a fraction, or between groups of digits. */
  private static final Pattern NUMBER_MARK =
      Pattern.compile("(?<=\\p{Nd})[.,\\x{a0}\\x{202f}\\x{2019}\\x{66b}\\x{66c}](?=\\p{Nd})");

  private Spellings() {}

  static boolean same(Node stored, Node seen) {
    if (stored.kind == Node.Kind.NULL) {
      // It is usual to give a collection that was stored as null an empty default.
      return seen.kind == Node.Kind.NULL || (!seen.isScalar() && seen.isEmpty());
    }
    if (!stored.isScalar() || !seen.isScalar() || seen.kind == Node.Kind.NULL) {
      return false;
    }
    if (stored.text.equals(seen.text)) {
      return true;
    }
    return (stored.kind == Node.Kind.NUMBER && seen.kind == Node.Kind.NUMBER)
        ? sameNumber(stored.text, seen.text)
        : sameText(stored.text, seen.text);
  }

  /** Compares two strings, or two of a map's keys, as other JDKs and languages may print them. */
  static boolean sameText(String stored, String seen) {
    if (stored.equals(seen)) {
      return true;
    }
    try {
      if (UUID_TEXT.matcher(seen).matches()) {
        return stored.equalsIgnoreCase(seen);
      }
      if (seen.startsWith("PT")) {
        return Duration.parse(stored).equals(Duration.parse(seen));
      }
      if (seen.startsWith("P")) {
        return Period.parse(stored).equals(Period.parse(seen));
      }
      if (seen.equals("Z")) {
        return ZoneOffset.of(stored).equals(ZoneOffset.UTC);
      }
      return (WITH_EXPONENT.matcher(stored).matches() && WITH_EXPONENT.matcher(seen).matches())
          ? sameNumber(stored, seen)
          : sameTime(TIME.matcher(stored), TIME.matcher(seen));
    } catch (DateTimeException noTime) {
      return false;
    }
  }

  private static boolean sameTime(Matcher stored, Matcher seen) {
    if (!stored.matches() || !seen.matches() || !Objects.equals(stored.group(4), seen.group(4))) {
      return false;
    }
    if (stored.group(4) != null) {
      // A zone's rules change between JDKs, and with them the offset of one and the same instant.
      return sameInstant(
          stored.group().substring(0, stored.start(4)), seen.group().substring(0, seen.start(4)));
    }
    return stored.group(1).equalsIgnoreCase(seen.group(1))
        && secondsIn(stored).compareTo(secondsIn(seen)) == 0
        && offsetIn(stored).equals(offsetIn(seen));
  }

  private static BigDecimal secondsIn(Matcher time) {
    return new BigDecimal(Objects.requireNonNullElse(time.group(2), "0"));
  }

  private static Optional<ZoneOffset> offsetIn(Matcher time) {
    return Optional.ofNullable(time.group(3)).map(id -> ZoneOffset.of(id.toUpperCase(Locale.ROOT)));
  }

  /** Whether two texts are one instant, whatever their offsets. */
  static boolean sameInstant(String stored, String seen) {
    try {
      return OffsetDateTime.parse(stored).isEqual(OffsetDateTime.parse(seen));
    } catch (DateTimeParseException noTime) {
      return false;
    }
  }

  /**
   * Whether two texts differ only as {@code String.format} does between default locales: in the
   * script of their digits, and in the marks between them.
   */
  static boolean sameInAnotherLocale(String stored, String seen) {
    return withoutLocale(stored).equals(withoutLocale(seen));
  }

  private static String withoutLocale(String text) {
    StringBuilder plain = new StringBuilder(NUMBER_MARK.matcher(text).replaceAll("."));
    for (int i = 0; i < plain.length(); i++) {
      if (Character.isDigit(plain.charAt(i))) {
        plain.setCharAt(i, Character.forDigit(Character.digit(plain.charAt(i), 10), 10));
      }
    }
    return plain.toString();
  }

  /** Whether two texts could be the elements of one set, joined in two orders. */
  static boolean sameLetters(String stored, String seen) {
    return Arrays.equals(stored.chars().sorted().toArray(), seen.chars().sorted().toArray());
  }

  /** JDK 19 changed how many digits of a large float or double are printed. */
  static boolean sameNumber(String stored, String seen) {
    if (stored.equals(seen) || seen.endsWith("Infinity")) {
      return stored.equals(seen);
    }
    BigDecimal number = new BigDecimal(stored);
    if (number.compareTo(new BigDecimal(seen)) == 0) {
      return true;
    }
    if (!stored.contains("E") || !seen.contains("E")) {
      return false;
    }
    // The text does not say which of the two it is: a float and a double may both print as 2.0E23.
    float single = Float.parseFloat(seen);
    return prints(number, number.doubleValue(), Double.parseDouble(seen))
        || (seen.equals(Float.toString(single)) && prints(number, number.floatValue(), single));
  }

  /** Whether a text parses to the held number, and has no digit that is not that number's. */
  private static boolean prints(BigDecimal text, double parsed, double held) {
    return Double.isFinite(held)
        && parsed == held
        && new BigDecimal(held).subtract(text).abs().compareTo(text.ulp()) < 0;
  }
}
