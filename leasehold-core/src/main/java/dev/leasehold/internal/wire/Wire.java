package dev.leasehold.internal.wire;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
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

  private static final int MOST_NUMBER_BYTES = 10;

  private Wire() {}

  /** Writes a number in 7-bit groups, lowest first. A negative one takes ten bytes. */
  public static void putNumber(Buffer out, long value) {
    if (out.array.length - out.writerIndex < MOST_NUMBER_BYTES) {
      out.grow(MOST_NUMBER_BYTES);
    }
    byte[] array = out.array;
    int at = out.writerIndex;
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      array[at++] = (byte) (rest | 0x80);
    }
    array[at] = (byte) rest;
    out.writerIndex = at + 1;
  }

  public static long getNumber(Buffer in) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      if (in.readerIndex >= in.writerIndex) {
        throw in.tooShort(1);
      }
      byte next = in.array[in.readerIndex++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedException("a number of more than 64 bits");
  }

  /** Reads a length, or a count of items that take at least a byte each. */
  public static int getCount(Buffer in) {
    long count = getNumber(in);
    if (count < 0 || count > in.writerIndex - in.readerIndex) {
      throw new MalformedException(
          "a count of " + count + " with " + in.readableBytes() + " bytes left");
    }
    return (int) count;
  }

  public static void putBytes(Buffer out, byte[] bytes) {
    putNumber(out, bytes.length);

    out.writeBytes(bytes, 0, bytes.length);
  }

  public static byte[] getBytes(Buffer in) {
    return in.readBytes(getCount(in));
  }

  public static void putOptionalBytes(Buffer out, byte @Nullable [] bytes) {
    out.writeBoolean(bytes != null);
    if (bytes != null) {
      putBytes(out, bytes);
    }
  }

  public static byte @Nullable [] getOptionalBytes(Buffer in) {
    return in.readBoolean() ? getBytes(in) : null;
  }

  /** Writes text as UTF-8. Most is ASCII, which needs no array in between. */
  public static void putString(Buffer out, String text) {
    int start = out.writerIndex;
    putNumber(out, text.length());
    int at = out.extend(text.length());
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (next > 0x7F) {
        putBytes(out.writerIndex(start), text.getBytes(StandardCharsets.UTF_8));
        return;
      }
      out.array[at + i] = (byte) next;
    }
  }

  public static String getString(Buffer in) {
    int length = getCount(in);
    return new String(in.array, in.take(length), length, StandardCharsets.UTF_8);
  }

  public static <T> void putList(Buffer out, Collection<T> items, BiConsumer<Buffer, T> put) {
    putNumber(out, items.size());
    for (T item : items) {
      put.accept(out, item);
    }
  }

  /** The same with no iterator. Most lists have one item or none. */
  public static <T> void putList(Buffer out, List<T> items, BiConsumer<Buffer, T> put) {
    int size = items.size();
    putNumber(out, size);
    for (int i = 0; i < size; i++) {
      put.accept(out, items.get(i));
    }
  }

  public static <T> List<T> getList(Buffer in, Function<Buffer, T> get) {
    int count = getCount(in);
    List<T> items = new ArrayList<>(Math.min(count, 64));
    for (int i = 0; i < count; i++) {
      items.add(get.apply(in));
    }
    return items;
  }

  /** Reads one byte as the ordinal of one of {@code values}. */
  public static <E> E getEnum(Buffer in, List<E> values) {
    int ordinal = in.readUnsignedByte();
    if (ordinal >= values.size()) {
      throw new MalformedException("an unknown constant " + ordinal);
    }
    return values.get(ordinal);
  }

  /** Returns what {@code writer} writes. */
  public static byte[] toBytes(Consumer<Buffer> writer) {
    Buffer out = new Buffer(64);
    writer.accept(out);
    return out.toArray();
  }
}
