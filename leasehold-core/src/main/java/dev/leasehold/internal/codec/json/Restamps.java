package dev.leasehold.internal.codec.json;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Comparison;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A setter that stamps the time passes the check of a write until the clock ticks, and then its
 * value cannot be read. So JSON that holds the present second is also decoded with the one before.
 *
 * <p>If the present comes back, it may still have been worked out from another field. Only a tick
 * shows which, and each codec waits a millisecond for one, once. It must not wait for a second: the
 * engine writes too, and the waits of several codecs would add up.
 */
public final class Restamps {
  /** Every zone is a multiple of this from UTC. */
  private static final int ZONE_STEP_MINUTES = 15;

  private final JsonCodec<?> codec;

  /** The difference that a tick has shown, "" if it has shown none, or null before one. */
  private volatile @Nullable String shown;

  Restamps(JsonCodec<?> codec) {
    this.codec = codec;
  }

  public static long presentSecond() {
    return System.currentTimeMillis() / 1000;
  }

  /**
   * Throws {@link CodecException} if decoding replaces a stored time with the present.
   *
   * @param second the present one before the bytes were decoded
   * @param read that decoding
   */
  public void requireNone(byte[] bytes, long second, Object read) {
    byte[] older = withSecondBefore(bytes, second);
    if (older == null) {
      return;
    }
    String difference = "";
    if (bringsBack(older, second)) {
      String known = shown;
      difference = known != null ? known : afterNextTick(bytes, read);
      shown = difference;
    } else if (presentSecond() != second) {
      difference = differenceNow(bytes, read);
    }
    if (!difference.isEmpty()) {
      throw new CodecException(
          "The value would not read back as it was written: "
              + read.getClass().getName()
              + difference
              + " once the clock has moved on. Decoding calls setters and constructors, so take"
              + " the time in your command instead",
          null);
    }
  }

  private boolean bringsBack(byte[] older, long second) {
    try {
      Object value = Objects.requireNonNull(codec.binding.read(older).value());
      return withSecondBefore(codec.binding.write(value), second) != null;
    } catch (IOException | RuntimeException | AssertionError takesNoOtherTime) {
      return false;
    }
  }

  private String afterNextTick(byte[] bytes, Object read) {
    FreshDefaults.awaitClockTick();
    return differenceNow(bytes, read);
  }

  private String differenceNow(byte[] bytes, Object read) {
    Object again = codec.read(bytes, true).value();
    codec.writing(
        () -> codec.binding.write(again)); // Getters may fill fields, as they have in read.
    return Objects.requireNonNullElse(Comparison.difference(read, again, codec.keptFields), "");
  }

  /** Finds a second in counts since 1970 and in times of day. Returns null if it is in none. */
  private static byte @Nullable [] withSecondBefore(byte[] json, long second) {
    byte[] count = Long.toString(second).getBytes(US_ASCII);
    byte[] older = null;
    for (int i = 1; i < json.length; i++) {
      int end = i + count.length;
      String before = null;
      if (json[i] == count[0]
          && !isDigit(json[i - 1])
          && Arrays.equals(json, i, Math.min(end, json.length), count, 0, count.length)) {
        before = Long.toString(second - 1);
      } else if (json[i - 1] == ':' && isSecondOfTime(json, i, second)) {
        long previous = (second - 1) % 60;
        before = (previous < 10 ? "0" : "") + previous;
      }
      if (before != null) {
        older = older == null ? json.clone() : older;
        System.arraycopy(before.getBytes(US_ASCII), 0, older, i, before.length());
      }
    }
    return older;
  }

  private static boolean isSecondOfTime(byte[] json, int at, long second) {
    return at >= 4
        && json[at - 4] == ':'
        && twoDigits(json, at) == second % 60
        && twoDigits(json, at - 3) % ZONE_STEP_MINUTES == second / 60 % ZONE_STEP_MINUTES;
  }

  /** Returns -1 if there are none. */
  private static int twoDigits(byte[] json, int at) {
    return at + 1 < json.length && isDigit(json[at]) && isDigit(json[at + 1])
        ? (json[at] - '0') * 10 + json[at + 1] - '0'
        : -1;
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
