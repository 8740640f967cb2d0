package dev.leasehold.store;

import dev.leasehold.Limits;
import java.util.Arrays;

/**
 * How many bytes at the start and at the end of a key's value have stayed the same since it was
 * last written whole. A <i>patch</i> leaves them out.
 */
public record Margins(int head, int tail) {
  public static final Margins NONE = new Margins(0, 0);

  public Margins {
    if (head < 0 || tail < 0 || Math.max(head, tail) > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException("Margins of " + head + " and " + tail + " bytes");
    }
  }

  /** Returns the margins of a value that has just been written whole. They overlap. */
  public static Margins all(byte[] value) {
    return new Margins(value.length, value.length);
  }

  /** Returns what is left of these margins of one value when the next takes its place. */
  public Margins narrowed(byte[] before, byte[] after) {
    int most = Math.min(before.length, after.length);
    int mostHead = Math.min(head, most);
    int differs = Arrays.mismatch(before, 0, mostHead, after, 0, mostHead);
    int sameTail = Math.min(tail, most);
    if (!endAlike(before, after, sameTail)) {
      int longest = sameTail;
      sameTail = 0;
      while (sameTail < longest
          && before[before.length - 1 - sameTail] == after[after.length - 1 - sameTail]) {
        sameTail++;
      }
    }
    return new Margins(differs < 0 ? mostHead : differs, sameTail);
  }

  private static boolean endAlike(byte[] one, byte[] other, int bytes) {
    return Arrays.equals(
        one, one.length - bytes, one.length, other, other.length - bytes, other.length);
  }

  /** Returns as much of these margins as a value has room for, without overlap. */
  public Margins within(byte[] value) {
    return new Margins(head, Math.min(tail, value.length - head));
  }

  public int bytes() {
    return head + tail;
  }

  /** Returns the part of a value that lies between the margins. */
  public byte[] cut(byte[] value) {
    return Arrays.copyOfRange(value, head, value.length - tail);
  }

  /** Returns a value from its middle, and from any value since the last whole one, or that one. */
  public byte[] fill(byte[] middle, byte[] earlier) {
    byte[] value = new byte[bytes() + middle.length];
    System.arraycopy(earlier, 0, value, 0, head);
    System.arraycopy(middle, 0, value, head, middle.length);
    System.arraycopy(earlier, earlier.length - tail, value, value.length - tail, tail);
    return value;
  }
}
