package dev.leasehold.internal.wire;

import io.netty.buffer.ByteBuf;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The encodings that messages and disk records are built from. A reader checks each length against
 * the bytes that are left before it allocates; bad input ends in a {@link RuntimeException}.
 */
public final class Wire {
  private static final int LARGE_BYTES = 64 << 10;

  private Wire() {}

  /** Returns a buffer that grows. It is a plain array, so it need not be released. */
  public static ByteBuf buffer(int firstBytes) {
    return new OutlinedBuffer(firstBytes);
  }

  /** Returns a buffer that reads these bytes. */
  public static ByteBuf reader(byte[] bytes) {
    return new OutlinedBuffer(bytes);
  }

  /** Writes a number in 7-bit groups, lowest first. A negative one takes ten bytes. */
  public static void putNumber(ByteBuf out, long value) {
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      out.writeByte((int) (rest & 0x7F) | 0x80);
      rest >>>= 7;
    }
    out.writeByte((int) rest);
  }

  public static long getNumber(ByteBuf in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = in.readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number of more than 64 bits");
  }

  /** Reads a length, or a count of items that take at least a byte each. */
  public static int getCount(ByteBuf in) {
    long count = getNumber(in);
    if (count < 0 || count > in.readableBytes()) {
      throw new MalformedException(
          "a count of " + count + " with " + in.readableBytes() + " bytes left");
    }
    return (int) count;
  }

  public static void putBytes(ByteBuf out, byte[] bytes) {
    putNumber(out, bytes.length);
    if (bytes.length > LARGE_BYTES && bytes.length > out.writableBytes()) {
      // Left to itself, a buffer would take 8 MiB for a value of 4 and its few other fields.
      out.capacity(out.writerIndex() + bytes.length + Math.max(LARGE_BYTES, out.writerIndex() / 2));
    }
    out.writeBytes(bytes);
  }

  public static byte[] getBytes(ByteBuf in) {
    byte[] bytes = new byte[getCount(in)];
    in.readBytes(bytes);
    return bytes;
  }

  public static void putOptionalBytes(ByteBuf out, byte @Nullable [] bytes) {
    out.writeBoolean(bytes != null);
    if (bytes != null) {
      putBytes(out, bytes);
    }
  }

  public static byte @Nullable [] getOptionalBytes(ByteBuf in) {
    return in.readBoolean() ? getBytes(in) : null;
  }

  public static void putString(ByteBuf out, String text) {
    putBytes(out, text.getBytes(StandardCharsets.UTF_8));
  }

  public static String getString(ByteBuf in) {
    int length = getCount(in);
    if (!in.hasArray()) {
      return in.readString(length, StandardCharsets.UTF_8);
    }
    int start = in.arrayOffset() + in.readerIndex();
    return new String(in.skipBytes(length).array(), start, length, StandardCharsets.UTF_8);
  }

  public static <T> void putList(ByteBuf out, Collection<T> items, BiConsumer<ByteBuf, T> put) {
    putNumber(out, items.size());
    for (T item : items) {
      put.accept(out, item);
    }
  }

  public static <T> List<T> getList(ByteBuf in, Function<ByteBuf, T> get) {
    int count = getCount(in);
    List<T> items = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      items.add(get.apply(in));
    }
    return items;
  }

  /** Reads one byte as the ordinal of one of {@code values}. */
  public static <E extends Enum<E>> E getEnum(ByteBuf in, List<E> values) {
    int ordinal = in.readUnsignedByte();
    if (ordinal >= values.size()) {
      throw new MalformedException("an unknown constant " + ordinal);
    }
    return values.get(ordinal);
  }

  /** Returns what {@code writer} writes. */
  public static byte[] toBytes(Consumer<ByteBuf> writer) {
    ByteBuf out = buffer(64);
    writer.accept(out);
    return Arrays.copyOf(out.array(), out.writerIndex());
  }
}
