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
        return layout.sort == Layout.Sort.WIDE && node instanceof Json.Numeral number
            ? number.text()
            : node;
      }
    }.through(tree, root);
  }

  /** Changes a client's tree into a codec's. */
  static @Nullable Object inward(@Nullable Object tree, Layout root) {
    return new Walk() {
      @Override
      Object scalar(Object node, Layout layout) {
        boolean isWide = layout.sort == Layout.Sort.WIDE;
        if (!(node instanceof String) && layout.outline.takes().equals("String")) {
          // The codec would take its spelling, in which an id may have lost digits.
          throw Fault.BAD_VALUE.because(place() + " must be a string");
        } else if (node instanceof Json.Numeral number && layout.sort != Layout.Sort.FRACTION) {
          requireExact(number.text(), isWide, this);
        } else if (isWide && node instanceof String text) {
          return new Json.Numeral(requireNumber(text, this));
        }
        return node;
      }
    }.through(tree, root);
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
