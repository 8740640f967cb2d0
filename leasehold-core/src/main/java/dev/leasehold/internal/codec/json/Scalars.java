package dev.leasehold.internal.codec.json;

import java.math.BigDecimal;
import java.util.regex.Pattern;

/** Tells another spelling of a stored scalar from another value. */
final class Scalars {
  private static final Pattern ZEROS_OF_A_TIME =
      Pattern.compile("(:\\d\\d)(?:\\.0+|(\\.\\d*[1-9])0+)Z$");

  private Scalars() {}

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
        : withoutZeros(stored.text).equals(withoutZeros(seen.text));
  }

  private static String withoutZeros(String time) {
    return ZEROS_OF_A_TIME.matcher(time).replaceFirst("$1$2Z");
  }

  /** JDK 19 changed how many digits of a large float or double are printed. */
  private static boolean sameNumber(String stored, String seen) {
    BigDecimal number = new BigDecimal(stored);
    if (number.compareTo(new BigDecimal(seen)) == 0) {
      return true;
    }
    boolean single = seen.equals(Float.toString(Float.parseFloat(seen)));
    double held = single ? Float.parseFloat(seen) : Double.parseDouble(seen);
    return stored.contains("E")
        && seen.contains("E")
        && Double.isFinite(held)
        && held == (single ? number.floatValue() : number.doubleValue())
        && new BigDecimal(held).subtract(number).abs().compareTo(number.ulp()) < 0;
  }
}
