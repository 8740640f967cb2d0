package dev.leasehold;

/**
 * Turns values into bytes and back. A codec is used from many threads, and never sees null.
 *
 * <p>Whatever is encoded for a write is decoded again first. The write fails unless the result has
 * the same contents in all fields that are not {@code transient}. Its {@code equals} is not asked.
 *
 * <p>A codec that wraps another passes on {@link #keepsUnknownFields} and {@link
 * #hasUnknownFields}. Equal arguments are the same request in whatever order you write their sets
 * and maps.
 */
public interface Codec<V> {
  /** Returns the value's bytes, in an array that nothing else will change. */
  byte[] encode(V value);

  /** Returns the value that the bytes hold. It must not change the array, nor expose it. */
  V decode(byte[] bytes);

  /**
   * Names the format of this codec's bytes, in 1 to 64 letters, digits, dots, plus signs, dashes
   * and underscores. A table records the kind of the first codec that opens it, and refuses others.
   *
   * <p>Give each format of your own a name, such as {@code "gzip+json"}. A codec that keeps the
   * default cannot open a new table, since all such codecs would pass for each other. A wrapper
   * that stores another codec's bytes as they are returns that codec's kind.
   */
  default String kind() {
    return "custom";
  }

  /**
   * Whether the format can hold fields that this build does not know. A write then decodes the
   * value that it replaces, to ask {@link #hasUnknownFields}.
   */
  default boolean keepsUnknownFields() {
    return false;
  }

  /**
   * Whether a decoded value had fields that this build does not know. This build can then read it,
   * but neither replace it nor run a function on it, nor take it as an argument or a result. Once
   * it has read one, only its registered procedures write that type.
   */
  default boolean hasUnknownFields(V decoded) {
    return false;
  }

  /**
   * Whether a value that {@link #decode} returned is deeply immutable. Such a value is decoded once
   * and shared by all readers. Any other is decoded for each read.
   */
  default boolean isImmutable(V decoded) {
    return false;
  }
}
