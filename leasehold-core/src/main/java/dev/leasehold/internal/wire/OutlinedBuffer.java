package dev.leasehold.internal.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;

/**
 * Netty's buffer on a plain array. Each of its operations is hundreds of bytes of checks, which the
 * JIT would copy into every field of every message. The build keeps the methods of this class from
 * being inlined (see LimitInlining), so overriding an operation has it compiled once.
 */
final class OutlinedBuffer extends UnpooledHeapByteBuf {
  OutlinedBuffer(int firstBytes) {
    super(UnpooledByteBufAllocator.DEFAULT, firstBytes, Integer.MAX_VALUE);
  }

  OutlinedBuffer(byte[] bytes) {
    super(UnpooledByteBufAllocator.DEFAULT, bytes, bytes.length);
  }

  @Override
  public byte readByte() {
    return super.readByte();
  }

  @Override
  public int readInt() {
    return super.readInt();
  }

  @Override
  public long readLong() {
    return super.readLong();
  }

  @Override
  public int readUnsignedShort() {
    return super.readUnsignedShort();
  }

  @Override
  public ByteBuf readBytes(byte[] to) {
    return super.readBytes(to);
  }

  @Override
  public ByteBuf skipBytes(int length) {
    return super.skipBytes(length);
  }

  @Override
  public int getInt(int index) {
    return super.getInt(index);
  }

  @Override
  public ByteBuf setInt(int index, int value) {
    return super.setInt(index, value);
  }

  @Override
  public ByteBuf writeByte(int value) {
    return super.writeByte(value);
  }

  @Override
  public ByteBuf writeShort(int value) {
    return super.writeShort(value);
  }

  @Override
  public ByteBuf writeInt(int value) {
    return super.writeInt(value);
  }

  @Override
  public ByteBuf writeLong(long value) {
    return super.writeLong(value);
  }

  @Override
  public ByteBuf writeBytes(byte[] from) {
    return super.writeBytes(from);
  }

  @Override
  public ByteBuf ensureWritable(int length) {
    return super.ensureWritable(length);
  }
}
