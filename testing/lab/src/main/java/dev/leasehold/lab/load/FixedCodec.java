package dev.leasehold.lab.load;

import dev.leasehold.Codec;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/** A codec for an immutable record whose size is known before it is written. */
record FixedCodec<V>(
    ToIntFunction<V> size, BiConsumer<V, ByteBuffer> writer, Function<ByteBuffer, V> reader)
    implements Codec<V> {

  @Override
  public byte[] encode(V value) {
    byte[] bytes = new byte[size.applyAsInt(value)];
    writer.accept(value, ByteBuffer.wrap(bytes));
    return bytes;
  }

  @Override
  public V decode(byte[] bytes) {
    return reader.apply(ByteBuffer.wrap(bytes));
  }

  @Override
  public boolean isImmutable(V decoded) {
    return true;
  }

  @Override
  public String kind() {
    return "own";
  }
}
