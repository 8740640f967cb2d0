package dev.leasehold.http;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Carries 64-bit amounts past JavaScript, whose numbers have 53 bits. They go out as strings. They
 * come in as strings, or as numbers so small that no client can have rounded them.
 */
final class WideNumbers {
  private static final BigDecimal LARGEST_EXACT = BigDecimal.valueOf((1L << 53) - 1);
  private static final int EXACT_DIGITS = 15;
  private static final Pattern NUMBER =
      Pattern.compile("-?(0|[1-9][0-9]{0,999})(\\.[0-9]{1,999})?([eE][+-]?[0-9]{1,3})?");

  private WideNumbers() {}

  /** Changes a codec's tree into a client's. */
  static @Nullable Object outward(@Nullable Object tree, Layout root) {
    return new Walk() {
      @Override
      Object scalar(Object node, Layout layout) {
        if (!(node instanceof Json.Numeral stored)) {
          return node;
        }
        Json.Numeral number =
            layout.unsignedBits == 0
                ? stored
                : UnsignedNumbers.outward(stored, layout.unsignedBits);
        return layout.sort == Layout.Sort.WIDE ? number.text() : number;
      }
    }.through(tree, root);
  }

  /** Changes a client's tree into a codec's. */
  static @Nullable Object inward(@Nullable Object tree, Layout root) {
    return inward(tree, root, true);
  }

  /** The same for what a query compares a field with, which is a number's value. */
  static @Nullable Object operand(Object node, Layout field) {
    return inward(node, field, false);
  }

  private static @Nullable Object inward(@Nullable Object tree, Layout root, boolean isStored) {
    return new Walk() {
      @Override
      Object scalar(Object node, Layout layout) {
        Object value = valueOf(node, layout, this);
        if (!isStored || layout.unsignedBits == 0) {
          return value;
        }
        String text = value instanceof Json.Numeral number ? number.text() : value.toString();
        return UnsignedNumbers.inward(
            new Json.Numeral(requireNumber(text, this)), layout.unsignedBits, this);
      }
    }.through(tree, root);
  }

  private static Object valueOf(Object node, Layout layout, Walk walk) {
    boolean isWide = layout.sort == Layout.Sort.WIDE;
    if (!(node instanceof String) && layout.outline.takes().equals("String")) {
      // The codec would take its spelling, in which an id may have lost digits.
      throw Fault.BAD_VALUE.because(walk.place() + " must be a string");
    } else if (node instanceof Json.Numeral number && layout.sort != Layout.Sort.FRACTION) {
      requireExact(number.text(), isWide, walk);
    } else if (node instanceof Json.Numeral number) {
      return asJavaPrints(number, layout.outline.takes().equals("Float"));
    } else if (isWide && node instanceof String text) {
      return new Json.Numeral(requireNumber(text, walk));
    }
    return node;
  }

  /**
   * Languages print one double with different digits, and the codec takes only Java's. A number
   * with digits that its type cannot hold is left for the codec to refuse.
   */
  private static Json.Numeral asJavaPrints(Json.Numeral number, boolean isFloat) {
    String text = number.text();
    double held = isFloat ? Float.parseFloat(text) : Double.parseDouble(text);
    String printed = isFloat ? Float.toString((float) held) : Double.toString(held);
    if (printed.equals(text) || held == 0 || Double.isInfinite(held)) {
      return number;
    }
    BigDecimal sent = new BigDecimal(text).stripTrailingZeros();
    return new BigDecimal(held).subtract(sent).abs().compareTo(sent.ulp()) < 0
        ? new Json.Numeral(printed)
        : number;
  }

  private static String requireNumber(String text, Walk walk) {
    if (!NUMBER.matcher(text).matches()) {
      throw Fault.BAD_VALUE.because(walk.place() + " must be a number in the range of its type");
    }
    return text;
  }

  private static void requireExact(String text, boolean isWide, Walk walk) {
    boolean isWhole = text.chars().allMatch(c -> c == '-' || Character.isDigit(c));
    if (isWhole ? text.length() <= EXACT_DIGITS : !isWide) {
      return;
    }
    BigDecimal number = new BigDecimal(requireNumber(text, walk));
    if (number.abs().compareTo(LARGEST_EXACT) > 0
        || (!isWhole && number.stripTrailingZeros().precision() > EXACT_DIGITS)) {
      throw Fault.BAD_VALUE.because(
          "%s is the number %s, which the client may have rounded. %s"
              .formatted(
                  walk.place(),
                  text,
                  isWide
                      ? "Send it as a string"
                      : "Only a long, a BigInteger or a BigDecimal takes so many digits"));
    }
  }
}
