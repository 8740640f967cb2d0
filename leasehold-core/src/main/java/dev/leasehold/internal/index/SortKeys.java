package dev.leasehold.internal.index;

import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Buffer;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.ZonedDateTime;
import java.util.function.IntUnaryOperator;

/**
 * Writes JSON's values as bytes that sort as the values do. PostgreSQL stores them, so they must
 * never change.
 *
 * <p>A field is a byte for its type, a body, and {@link #END}. Neither of the first two holds that
 * byte or its complement, so a field can be inverted to descend, and still shows where it ends.
 *
 * <ul>
 *   <li>A number is its exponent and its digits, two to a byte. So it is exact, and 5 equals 5.0.
 *   <li>A text is its UTF-8, each byte raised by two. A time is first rewritten so that it sorts as
 *       one: an instant in UTC, and with no trailing zeros.
 * </ul>
 */
final class SortKeys {
  static final int END = 0;

  /** A value's type is the high half of its first byte. */
  static final int TYPE_MASK = 0xF0;

  private static final int FALSE = 0x11;
  private static final int TRUE = 0x12;
  private static final int NEGATIVE = 0x21;
  private static final int ZERO = 0x22;
  private static final int POSITIVE = 0x23;
  private static final int TEXT = 0x31;

  /** Follows an instant. It is below the dot and the digits of a later one in the same second. */
  private static final int UTC = 1;

  private static final int TEXT_SHIFT = 2;
  private static final int MOST_DIGITS = 100;
  private static final int MOST_EXPONENT = 30_000;
  private static final int EXPONENT_BASE = 250;
  private static final String SECONDS = "0000-00-00T00:00:00";
  private static final int LONGEST_TIME = 100;
  private static final int LONGEST_YEAR = 11;

  private SortKeys() {}

  static void putBoolean(Buffer out, boolean value) {
    out.writeByte(value ? TRUE : FALSE).writeByte(END);
  }

  static void putNumber(Buffer out, long value) {
    String text = Long.toString(value);
    putDigits(out, Long.signum(value), text, value < 0 ? 1 : 0, 0);
  }

  static void putNumber(Buffer out, BigDecimal value) {
    putDigits(out, value.signum(), value.unscaledValue().abs().toString(), 0, value.scale());
  }

  private static void putDigits(Buffer out, int sign, String digits, int from, long scale) {
    if (sign == 0) {
      out.writeByte(ZERO).writeByte(END);
      return;
    }
    long exponent =
        Math.max(-MOST_EXPONENT, Math.min(MOST_EXPONENT, digits.length() - from - scale));
    int raised = (int) exponent + MOST_EXPONENT;
    int flip = sign < 0 ? 0xFF : 0;
    out.writeByte(sign < 0 ? NEGATIVE : POSITIVE)
        .writeByte((raised / EXPONENT_BASE + 2) ^ flip)
        .writeByte((raised % EXPONENT_BASE + 2) ^ flip);
    int end = Math.min(digits.length(), from + MOST_DIGITS);
    while (digits.charAt(end - 1) == '0') {
      end--;
    }
    for (int at = from; at < end; at += 2) {
      int pair = 10 * (digits.charAt(at) - '0') + (at + 1 < end ? digits.charAt(at + 1) - '0' : 0);
      out.writeByte((pair + 2) ^ flip);
    }
    if (sign < 0) {
      // So -1 comes after -1.5, whose digits go on.
      out.writeByte(0xFE);
    }
    out.writeByte(END);
  }

  static boolean startsWithNumber(byte[] entry, boolean inverted) {
    return ((inverted ? ~entry[0] : entry[0]) & TYPE_MASK) == (ZERO & TYPE_MASK);
  }

  /** Reads the number that an entry starts with. It has no trailing zeros after its point. */
  static BigDecimal firstNumber(byte[] entry, boolean inverted) {
    int type = (inverted ? ~entry[0] : entry[0]) & 0xFF;
    if (type == ZERO) {
      return BigDecimal.ZERO;
    }
    int flip = inverted != (type == NEGATIVE) ? 0xFF : 0;
    IntUnaryOperator body = at -> (Byte.toUnsignedInt(entry[at]) ^ flip) - 2;
    int exponent = body.applyAsInt(1) * EXPONENT_BASE + body.applyAsInt(2) - MOST_EXPONENT;
    StringBuilder digits = new StringBuilder(type == NEGATIVE ? "-0." : "0.");
    for (int at = 3, end = lengthOf(entry, 1) - (type == NEGATIVE ? 2 : 1); at < end; at++) {
      digits.append(body.applyAsInt(at) / 10).append(body.applyAsInt(at) % 10);
    }
    BigDecimal number =
        new BigDecimal(digits.toString()).scaleByPowerOfTen(exponent).stripTrailingZeros();
    return number.scale() < 0 && exponent <= MOST_DIGITS ? number.setScale(0) : number;
  }

  /** Writes a text of a field whose type is not known. */
  static void putText(Buffer out, String text) {
    String utc = inUtc(text);
    putTextStart(out, utc.isEmpty() ? text : utc);
    if (!utc.isEmpty()) {
      out.writeByte(UTC);
    }
    out.writeByte(END);
  }

  static void putPlainText(Buffer out, String text) {
    putTextStart(out, text);
    out.writeByte(END);
  }

  /** Takes an instant in UTC. */
  static void putInstant(Buffer out, String text) {
    if (text.endsWith("Z")) {
      putTextStart(out, byYear(withoutZeros(text)));
      out.writeByte(UTC).writeByte(END);
    } else {
      putPlainText(out, text);
    }
  }

  static void putLocalTime(Buffer out, String text) {
    putPlainText(out, byYear(text));
  }

  /** Makes a year with a sign sort by its value. It has at most ten digits. */
  private static String byYear(String time) {
    int end = time.indexOf('-', 1);
    if (end < 0 || end > LONGEST_YEAR) {
      return time;
    } else if (time.charAt(0) == '+') {
      return "9999-" + (char) ('A' + end) + time;
    } else if (time.charAt(0) != '-') {
      return time;
    }
    StringBuilder reversed = new StringBuilder("-").append((char) ('Z' - end));
    for (int at = 1; at < end; at++) {
      reversed.append((char) ('0' + '9' - time.charAt(at)));
    }
    return reversed.append(time, end, time.length()).toString();
  }

  /** Writes what all texts with this start begin with. */
  static void putTextStart(Buffer out, String text) {
    // One byte more than a query may name, so that a longer text equals none that it does.
    int most = Limits.MAX_INDEXED_TEXT_BYTES + 1;
    byte[] bytes =
        text.substring(0, Math.min(text.length(), most + 1)).getBytes(StandardCharsets.UTF_8);
    out.writeByte(TEXT);
    for (int i = 0; i < Math.min(bytes.length, most); i++) {
      out.writeByte(bytes[i] + TEXT_SHIFT);
    }
  }

  /** Returns the text by which an instant sorts, or an empty one if this names no instant. */
  private static String inUtc(String text) {
    if (text.length() <= SECONDS.length() || text.length() > LONGEST_TIME || !mayBeTime(text)) {
      return "";
    }
    String utc = text;
    if (!text.endsWith("Z")) {
      try {
        utc = ZonedDateTime.parse(text).toInstant().toString();
      } catch (DateTimeException noInstant) {
        return "";
      }
    }
    // A year past 9999 starts with a plus, which would sort before the digits.
    return (utc.charAt(0) == '+' ? "9999-" + (char) ('A' + utc.indexOf('-')) : "")
        + withoutZeros(utc);
  }

  /** Drops an instant's Z, and the zeros that end its fraction. */
  private static String withoutZeros(String utc) {
    int end = utc.length() - 1;
    for (int dot = utc.indexOf('.'); dot >= 0 && (end == dot + 1 || utc.charAt(end - 1) == '0'); ) {
      dot = --end == dot ? -1 : dot;
    }
    return utc.substring(0, end);
  }

  /** Whether it has a date, a T and a time with seconds, and then a zone or an offset. */
  private static boolean mayBeTime(String text) {
    int start = text.charAt(0) == '+' ? Math.max(0, text.indexOf('-') - 4) : 0;
    int at = start;
    for (; at < start + SECONDS.length(); at++) {
      char wanted = SECONDS.charAt(at - start);
      if (at == text.length()
          || (wanted == '0' ? !isDigit(text.charAt(at)) : text.charAt(at) != wanted)) {
        return false;
      }
    }
    while (at < text.length() && (text.charAt(at) == '.' || isDigit(text.charAt(at)))) {
      at++;
    }
    return at < text.length()
        && (text.endsWith("Z") ? at == text.length() - 1 : "Z+-".indexOf(text.charAt(at)) >= 0);
  }

  private static boolean isDigit(char letter) {
    return letter >= '0' && letter <= '9';
  }

  /** Makes a stretch of fields sort the other way. */
  static void invert(byte[] bytes, int from, int to) {
    for (int at = from; at < to; at++) {
      bytes[at] = (byte) ~bytes[at];
    }
  }

  /** Returns how many bytes the first fields of an entry take. */
  static int lengthOf(byte[] entry, int fields) {
    int at = 0;
    for (int left = fields; left > 0; at++) {
      if (entry[at] == END || entry[at] == ~END) {
        left--;
      }
    }
    return at;
  }
}
