package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.Objects;

/** Turns what a client or a file has sent into what the value's class would have written. */
public final class OutsideValues {
  private OutsideValues() {}

  /**
   * Returns the class's own encoding of such bytes, in its newest version. It changes nothing in
   * this process.
   *
   * @throws CodecException if this build cannot read all of them, or could not write their value
   * @throws IllegalArgumentException if the value is too large
   */
  public static <V> byte[] asWritten(Codec<V> codec, byte[] bytes) {
    return checked(codec, readWhole(codec, bytes));
  }

  /** Decodes such bytes, or throws {@link CodecException} if this build cannot read all of them. */
  public static <V> V readWhole(Codec<V> codec, byte[] bytes) {
    Schema.Reading<V> reading = OutsideBytes.read(codec, bytes);
    UnknownFields unknown = reading.unknown();
    if (unknown != null) {
      throw new CodecException(
          "It holds " + unknown.example() + ", which this build would not store", null);
    }
    return reading.value();
  }

  /** Encodes a value that {@link OutsideBytes} has read, with the checks of any write. */
  public static <V> byte[] checked(Codec<V> codec, V value) {
    return Objects.requireNonNull(
        OutdatedTypes.excusing(OutdatedTypes.Excuse.ALL, () -> Value.encode(codec, value)).bytes());
  }
}
