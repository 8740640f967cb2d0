package dev.leasehold;

import dev.leasehold.internal.codec.JsonCodec;
import dev.leasehold.internal.codec.PlainCodecs;

/** The codecs that come with the library. Two of the same kind and class are equal. */
public final class Codecs {
  private Codecs() {}

  /** Byte arrays, copied on the way in and on the way out. */
  public static Codec<byte[]> bytes() {
    return PlainCodecs.BYTES;
  }

  /** Text as UTF-8. Half of a surrogate pair is refused. */
  public static Codec<String> string() {
    return PlainCodecs.STRING;
  }

  /** A number as eight bytes, highest first. */
  public static Codec<Long> int64() {
    return PlainCodecs.INT64;
  }

  /** A truth value as one byte. */
  public static Codec<Boolean> bool() {
    return PlainCodecs.BOOL;
  }

  /** For a procedure that takes no argument or gives no result. */
  public static Codec<Void> none() {
    return PlainCodecs.NONE;
  }

  /**
   * A record or bean as JSON, through Jackson, whose annotations apply.
   *
   * <p>A record's {@code List}, {@code Set} and {@code Map} components are decoded as unmodifiable.
   * A record that holds only those, primitives, strings, enums, {@code java.time} values and other
   * such records is shared by all readers. Anything else is decoded for each read.
   *
   * <p>A write keeps the stored fields that this class does not have, so an old build does not
   * erase what a newer one wrote. If it changes a list element that holds such a field, it fails
   * with {@link CodecException}, since it cannot tell which new element the field belongs to.
   *
   * @throws IllegalArgumentException if decoding the class would need polymorphic typing
   */
  public static <V> Codec<V> json(Class<V> type) {
    return JsonCodec.of(type);
  }
}
