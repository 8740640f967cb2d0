package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Wire;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** One state of a key: its bytes, which never change, and their decoding if it can be shared. */
public final class Value {
  public static final Value ABSENT = new Value(null);

  private final byte @Nullable [] bytes;
  private volatile @Nullable Object decoded;

  private Value(byte @Nullable [] bytes) {
    this.bytes = bytes;
  }

  public static Value of(byte @Nullable [] bytes) {
    return bytes == null ? ABSENT : new Value(bytes);
  }

  /** Encodes a value, an argument or a result, and checks its size. */
  public static <V> Value encode(Codec<V> codec, @Nullable V value) {
    return ABSENT.replacedBy(codec, value);
  }

  /** Encodes the value that takes this one's place. */
  public <V> Value replacedBy(Codec<V> codec, @Nullable V value) {
    if (value == null) {
      return ABSENT;
    }
    byte[] encoded =
        bytes != null && codec.keepsUnknownFields()
            ? codec.encodeOver(value, bytes)
            : codec.encode(value);
    if (encoded.length > Limits.MAX_VALUE_BYTES) {
      throw new IllegalArgumentException(
          "An encoded value may hold at most "
              + Limits.MAX_VALUE_BYTES
              + " bytes, not "
              + encoded.length);
    }
    return new Value(encoded);
  }

  public byte @Nullable [] bytes() {
    return bytes;
  }

  public int size() {
    return bytes == null ? 0 : bytes.length;
  }

  /**
   * Returns the value, shared if it is immutable and otherwise a fresh copy. What is shared always
   * comes from the bytes, never from a writer, who might still hold a list inside it.
   */
  @SuppressWarnings("unchecked") // A process has one codec for each table.
  public <V> @Nullable V decode(Codec<V> codec) {
    Object shared = decoded;
    return shared != null ? (V) shared : decodeBytes(codec);
  }

  /** Whether {@link #decode} returns the same object to all. */
  public boolean isShared() {
    return decoded != null;
  }

  private <V> @Nullable V decodeBytes(Codec<V> codec) {
    if (bytes == null) {
      return null;
    }
    V value;
    try {
      value = codec.decode(bytes);
    } catch (CodecException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new CodecException("A value of " + bytes.length + " bytes cannot be decoded: " + e, e);
    }
    if (value != null && codec.isImmutable(value)) {
      decoded = value;
    }
    return value;
  }

  public static void put(ByteBuf out, Value value) {
    Wire.putOptionalBytes(out, value.bytes);
  }

  public static Value get(ByteBuf in) {
    return of(Wire.getOptionalBytes(in));
  }

  @Override
  public String toString() {
    return bytes == null ? "absent" : bytes.length + " bytes";
  }
}
