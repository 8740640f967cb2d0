package dev.leasehold;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns values into bytes and back. A codec is used from many threads, and never sees null.
 *
 * <p>Whatever is encoded for a write is decoded again first. The write fails unless the result has
 * the same contents in all fields that are not {@code transient}. Its {@code equals} is not asked.
 */
public interface Codec<V> {
  /** Returns the value's bytes, in an array that nothing else will change. */
  byte[] encode(V value);

  /** Returns the value that the bytes hold. It must not change the array, nor expose it. */
  V decode(byte[] bytes);

  /**
   * Encodes a value that replaces {@code previous}, keeping whatever a newer build stored there
   * that this one does not know. It is called only if {@link #keepsUnknownFields()}.
   */
  default byte[] encodeOver(V value, byte[] previous) {
    return encode(value);
  }

  /** Whether a write must see the bytes that it replaces. */
  default boolean keepsUnknownFields() {
    return false;
  }

  /**
   * Whether a decoded value holds fields that this build does not know. An owner that is sent such
   * an argument leaves the call to its caller.
   */
  default boolean hasUnknownFields(V decoded) {
    return false;
  }

  /**
   * Throws {@link CodecException} if a procedure may have taken an object from one key to another,
   * or to its result, without its unknown fields. It is called if the procedure has replaced a
   * value that {@link #hasUnknownFields has some}. The other values may be of any codec.
   *
   * @param before each key's value, or null if it was absent or not read
   * @param after each key's value as the procedure has left it
   */
  default void checkUnknownFields(
      List<@Nullable Object> before, List<@Nullable Object> after, @Nullable Object result) {}

  /**
   * Whether a value that {@link #decode} returned is deeply immutable. Such a value is decoded once
   * and shared by all readers. Any other is decoded for each read.
   */
  default boolean isImmutable(V decoded) {
    return false;
  }
}
