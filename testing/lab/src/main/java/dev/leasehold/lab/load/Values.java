package dev.leasehold.lab.load;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import java.nio.ByteBuffer;

/** How Leasehold's members encode a {@link Value}. */
public enum Values {
  BINARY,
  JSON,

  /** As if compressed or encrypted: every write changes all the bytes, so none is a patch. */
  SCRAMBLED,
  /** Every write changes the first bytes and the last, as a balance and a time stamp would. */
  DISTANT;

  public Codec<Value> codec() {
    return switch (this) {
      case BINARY -> Value.BINARY;
      case JSON -> Codecs.json(Value.class);
      case DISTANT ->
          new FixedCodec<>(
              value -> Value.STATE_BYTES + value.padding().length() + Long.BYTES,
              (value, out) -> out.put(Value.BINARY.encode(value)).putLong(value.state().digest()),
              in -> {
                byte[] bytes = new byte[in.remaining() - Long.BYTES];
                in.get(bytes);
                return Value.BINARY.decode(bytes);
              });
      case SCRAMBLED ->
          new FixedCodec<>(
              value -> Value.STATE_BYTES + value.padding().length(),
              (value, out) -> out.put(scramble(Value.BINARY.encode(value))),
              in -> {
                byte[] bytes = new byte[in.remaining()];
                in.get(bytes);
                return Value.BINARY.decode(scramble(bytes));
              });
    };
  }

  /** Scrambles the padding by the count of writes, in place. A second call undoes it. */
  private static byte[] scramble(byte[] bytes) {
    byte mask = (byte) Value.getState(ByteBuffer.wrap(bytes)).writes();
    for (int i = Value.STATE_BYTES; i < bytes.length; i++) {
      bytes[i] ^= mask;
    }
    return bytes;
  }
}
