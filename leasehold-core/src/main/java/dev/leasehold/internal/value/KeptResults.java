package dev.leasehold.internal.value;

import dev.leasehold.Limits;
import java.util.Arrays;

/**
 * Marks a JSON result that is the very value with which its procedure has left a key. A caller that
 * lacks some of its fields may be shown the rest, as by a read, since the key keeps them.
 *
 * <p>The mark is a space after the JSON. So it stays with the result in a receipt, and earlier
 * releases pass over it.
 */
public final class KeptResults {
  private static final byte MARK = ' ';

  private KeptResults() {}

  static Value marked(Value result) {
    byte[] bytes = result.bytes();
    if (bytes == null || bytes.length == Limits.MAX_VALUE_BYTES) {
      return result;
    }
    byte[] longer = Arrays.copyOf(bytes, bytes.length + 1);
    longer[bytes.length] = MARK;
    return Value.restore(longer, result.shared(), result.traits());
  }

  public static boolean isMarked(Value result) {
    byte[] bytes = result.bytes();
    return bytes != null && bytes.length > 0 && bytes[bytes.length - 1] == MARK;
  }
}
