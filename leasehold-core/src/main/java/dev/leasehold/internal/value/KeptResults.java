package dev.leasehold.internal.value;

import dev.leasehold.Limits;
import java.util.Arrays;

/**
 * Marks a JSON result that is the very value with which its procedure has left a key. A caller that
 * lacks some of its fields may be shown the rest, as by a read, since the key keeps them.
 *
 * <p>The mark is spaces after the JSON: one for the first key, two for the second, and so on. So it
 * stays with the result in a receipt, and earlier releases pass over it.
 */
public final class KeptResults {
  private static final byte MARK = ' ';

  private KeptResults() {}

  static Value marked(Value result, int keeper) {
    byte[] bytes = result.bytes();
    if (bytes == null || bytes.length + keeper >= Limits.MAX_VALUE_BYTES) {
      return result;
    }
    byte[] longer = Arrays.copyOf(bytes, bytes.length + 1 + keeper);
    Arrays.fill(longer, bytes.length, longer.length, MARK);
    return Value.restore(longer, result.shared(), result.traits());
  }

  /** Returns which of the call's keys keeps a result, or -1 if it has no mark. */
  public static int keeperOf(Value result) {
    byte[] bytes = result.bytes();
    int marks = 0;
    while (bytes != null && marks < bytes.length && bytes[bytes.length - 1 - marks] == MARK) {
      marks++;
    }
    return marks - 1;
  }
}
