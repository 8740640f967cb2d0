package dev.leasehold.internal.value;

import dev.leasehold.Limits;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * How a value says when it expires: its bytes start with a mark, and that time in 8 bytes. So the
 * time goes wherever the value goes, and no store, loan or copy needs to know of it.
 */
public final class ExpiryHeader {
  /** The expiry time of a value that has no header. */
  public static final long NEVER = Long.MAX_VALUE;

  /** No UTF-8 text, JSON or Protocol Buffers message starts so. The last byte is the version. */
  private static final byte[] MARK = HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0001");

  static final int BYTES = MARK.length + Long.BYTES;

  private static final byte FIRST = (byte) 0xFF;

  private ExpiryHeader() {}

  /** Checks a time to live, and returns it in milliseconds. */
  public static long lifeMillis(Duration timeToLive) {
    if (timeToLive.compareTo(Duration.ofMillis(1)) < 0
        || timeToLive.compareTo(Limits.MAX_TIME_TO_LIVE) > 0) {
      throw new IllegalArgumentException(
          "A time to live must be from 1 ms to 100 years, not " + timeToLive);
    }
    return timeToLive.toMillis();
  }

  /** Returns when stored bytes expire, in milliseconds of the wall clock. */
  public static long millis(byte @Nullable [] stored) {
    return stored != null && startsWithMark(stored)
        ? ByteBuffer.wrap(stored).getLong(MARK.length)
        : NEVER;
  }

  /** Returns how many of the stored bytes are the header. */
  public static int lengthIn(byte[] stored) {
    return startsWithMark(stored) ? BYTES : 0;
  }

  /** Returns the bytes that the codec made. */
  public static byte[] strip(byte[] stored) {
    return startsWithMark(stored) ? Arrays.copyOfRange(stored, BYTES, stored.length) : stored;
  }

  static byte[] add(byte[] encoded, long millis) {
    return ByteBuffer.allocate(BYTES + encoded.length)
        .put(MARK)
        .putLong(millis)
        .put(encoded)
        .array();
  }

  static boolean startsWithMark(byte[] bytes) {
    return bytes.length >= BYTES
        && bytes[0] == FIRST
        && Arrays.equals(bytes, 0, MARK.length, MARK, 0, MARK.length);
  }
}
