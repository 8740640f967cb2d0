package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.wire.Text;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** The codecs that need no library. */
public final class PlainCodecs {
  public static final Codec<byte[]> BYTES =
      new Plain<>("bytes", byte[]::clone, byte[]::clone, false);
  public static final Codec<byte[]> RAW = new Plain<>("raw", byte[]::clone, byte[]::clone, false);
  public static final Codec<String> STRING =
      new Plain<>("string", PlainCodecs::encodeText, PlainCodecs::decodeText, true);
  public static final Codec<Long> INT64 =
      new Plain<>(
          "int64",
          value -> ByteBuffer.allocate(Long.BYTES).putLong(value).array(),
          bytes -> ByteBuffer.wrap(sized(bytes, Long.BYTES, "a 64-bit number")).getLong(),
          true);
  public static final Codec<Boolean> BOOL =
      new Plain<>(
          "bool", value -> new byte[] {(byte) (value ? 1 : 0)}, PlainCodecs::decodeBool, true);
  public static final Codec<Void> NONE =
      new Plain<>("none", value -> new byte[0], PlainCodecs::decodeNone, true);

  private PlainCodecs() {}

  /** Returns the codec of a kind, if that is one of these. */
  public static Optional<Codec<?>> ofKind(String kind) {
    return Stream.<Codec<?>>of(BYTES, STRING, INT64, BOOL, NONE)
        .filter(codec -> codec.kind().equals(kind))
        .findAny();
  }

  /** Whether a codec is one of these, which a tool has too. */
  public static boolean isOne(Codec<?> codec) {
    return codec instanceof Plain;
  }

  /** Whether a codec shows stored bytes as they are. */
  public static boolean takesAnyBytes(Codec<?> codec) {
    return codec.equals(BYTES) || codec.equals(RAW);
  }

  private static byte[] encodeText(String text) {
    try {
      return Text.checkWellFormed("the text", text).getBytes(StandardCharsets.UTF_8);
    } catch (IllegalArgumentException e) {
      throw new CodecException("UTF-8 cannot hold this value: " + e.getMessage(), e);
    }
  }

  private static String decodeText(byte[] bytes) {
    try {
      return StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException e) {
      throw new CodecException("the bytes are not UTF-8", e);
    }
  }

  private static boolean decodeBool(byte[] bytes) {
    byte value = sized(bytes, 1, "a truth value")[0];
    if (value != 0 && value != 1) {
      throw new CodecException("a truth value is 0 or 1, not " + value, null);
    }
    return value == 1;
  }

  private static Void decodeNone(byte[] bytes) {
    sized(bytes, 0, "the absence of a value");
    return null;
  }

  private static byte[] sized(byte[] bytes, int length, String what) {
    if (bytes.length != length) {
      throw new CodecException(what + " takes " + length + " bytes, not " + bytes.length, null);
    }
    return bytes;
  }

  private record Plain<V>(
      String kind, Function<V, byte[]> encoder, Function<byte[], V> decoder, boolean immutable)
      implements Codec<V> {
    @Override
    public boolean isImmutable(V decoded) {
      return immutable;
    }

    @Override
    public byte[] encode(V value) {
      return encoder.apply(value);
    }

    @Override
    public V decode(byte[] bytes) {
      return decoder.apply(bytes);
    }
  }
}
