package dev.leasehold.internal.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Bytes that are written at one end and read from the other, in an array that grows. Numbers are
 * big-endian. A read past what has been written throws {@link MalformedException}.
 */
public final class Buffer {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** Past this size it grows by less than double: a value of 4 MiB must not take 8. */
  private static final int LARGE_BYTES = 64 << 10;

  // Wire works on these directly, since it runs for each field of each message.
  byte[] array;
  int readerIndex;
  int writerIndex;

  /** Makes an empty one, with room for so many bytes at first. */
  public Buffer(int firstBytes) {
    array = new byte[firstBytes];
  }

  /** Makes one that reads these bytes, and shares them. */
  public Buffer(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  private Buffer(byte[] array, int from, int to) {
    this.array = array;
    readerIndex = from;
    writerIndex = to;
  }

  /** Returns one that reads a copy of what remains in {@code bytes}. */
  public static Buffer copyOf(ByteBuffer bytes) {
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(bytes.position(), copy);
    return new Buffer(copy);
  }

  /** Returns one that reads these parts as a whole. */
  public static Buffer joining(Iterable<byte[]> parts) {
    int length = 0;
    for (byte[] part : parts) {
      length = Math.addExact(length, part.length);
    }
    Buffer whole = new Buffer(length);
    parts.forEach(whole::writeBytes);
    return whole;
  }

  /** Returns the array that the indexes refer to. A write may replace it. */
  public byte[] array() {
    return array;
  }

  public int readerIndex() {
    return readerIndex;
  }

  public Buffer readerIndex(int index) {
    readerIndex = index;
    return this;
  }

  public int writerIndex() {
    return writerIndex;
  }

  public Buffer writerIndex(int index) {
    writerIndex = index;
    return this;
  }

  public int readableBytes() {
    return writerIndex - readerIndex;
  }

  public boolean isReadable() {
    return writerIndex > readerIndex;
  }

  public Buffer clear() {
    readerIndex = 0;
    writerIndex = 0;
    return this;
  }

  /** Moves what is left to the array's start, if at least as much before it has been read. */
  public Buffer discardSomeReadBytes() {
    if (readerIndex >= readableBytes()) {
      System.arraycopy(array, readerIndex, array, 0, readableBytes());
      writerIndex -= readerIndex;
      readerIndex = 0;
    }
    return this;
  }

  /** Returns a copy of what is readable. */
  public byte[] toArray() {
    return Arrays.copyOfRange(array, readerIndex, writerIndex);
  }

  /** Returns a view of what is readable. */
  public ByteBuffer nioBuffer() {
    return ByteBuffer.wrap(array, readerIndex, readableBytes()).slice();
  }

  /** Passes over so many bytes, and returns the index of the first. */
  int take(int length) {
    int start = readerIndex;
    if (length < 0 || length > writerIndex - start) {
      throw tooShort(length);
    }
    readerIndex = start + length;
    return start;
  }

  MalformedException tooShort(long length) {
    return new MalformedException(length + " bytes are wanted, with " + readableBytes() + " left");
  }

  public Buffer skipBytes(int length) {
    take(length);
    return this;
  }

  public byte readByte() {
    return array[take(1)];
  }

  public int readUnsignedByte() {
    return array[take(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return array[take(1)] != 0;
  }

  public int readUnsignedShort() {
    return readUnsignedByte() << Byte.SIZE | readUnsignedByte();
  }

  public int readInt() {
    return (int) INT.get(array, take(Integer.BYTES));
  }

  public long readLong() {
    return (long) LONG.get(array, take(Long.BYTES));
  }

  public byte[] readBytes(int length) {
    int start = take(length);
    return Arrays.copyOfRange(array, start, start + length);
  }

  /** Returns a reader of the next bytes, which shares them. */
  public Buffer readSlice(int length) {
    int start = take(length);
    return new Buffer(array, start, start + length);
  }

  public int getInt(int index) {
    return (int) INT.get(array, index);
  }

  public Buffer setInt(int index, int value) {
    INT.set(array, index, value);
    return this;
  }

  /** Adds room for so many bytes, to be filled through {@link #array}, and returns its index. */
  public int extend(int length) {
    int start = writerIndex;
    if (length > array.length - start) {
      grow(length);
    }
    writerIndex = start + length;
    return start;
  }

  void grow(int length) {
    int spareBytes = Math.max(Math.min(writerIndex + length, LARGE_BYTES), writerIndex / 2);
    array = Arrays.copyOf(array, Math.addExact(Math.addExact(writerIndex, length), spareBytes));
  }

  public Buffer writeByte(int value) {
    if (writerIndex == array.length) {
      grow(1);
    }
    array[writerIndex++] = (byte) value;
    return this;
  }

  public Buffer writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  public Buffer writeShort(int value) {
    int at = extend(Short.BYTES);
    array[at] = (byte) (value >> Byte.SIZE);
    array[at + 1] = (byte) value;
    return this;
  }

  public Buffer writeInt(int value) {
    return setInt(extend(Integer.BYTES), value);
  }

  public Buffer writeLong(long value) {
    int at = extend(Long.BYTES);
    LONG.set(array, at, value);
    return this;
  }

  public Buffer writeBytes(byte[] bytes) {
    return writeBytes(bytes, 0, bytes.length);
  }

  public Buffer writeBytes(byte[] bytes, int from, int length) {
    int at = extend(length);
    System.arraycopy(bytes, from, array, at, length);
    return this;
  }

  /** Moves the next bytes of another buffer to this one. */
  public Buffer writeBytes(Buffer from, int length) {
    return writeBytes(from.array, from.take(length), length);
  }
}
