package dev.leasehold.server.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** A file of blocks, each with a format version, a length and a checksum. */
final class Blocks {
  private static final int HEADER_BYTES = 1 + 2 * Integer.BYTES;

  private Blocks() {}

  static void write(FileChannel file, ByteBuf block) throws IOException {
    ByteBuf header = Unpooled.buffer(HEADER_BYTES).writeByte(Records.FORMAT_VERSION);
    header.writeInt(block.readableBytes()).writeInt(checksum(block));
    ByteBuffer[] parts = {header.nioBuffer(), block.nioBuffer()};
    while (parts[0].hasRemaining() || parts[1].hasRemaining()) {
      file.write(parts);
    }
  }

  /** Reads blocks until the file ends or is cut short, and returns the length of the whole ones. */
  static long read(Path file, Consumer<ByteBuf> blocks) throws IOException {
    long whole = 0;
    try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
      while (true) {
        ByteBuf header = Unpooled.wrappedBuffer(in.readNBytes(HEADER_BYTES));
        if (header.isReadable()) {
          Records.checkVersion(header, file.toString());
        }
        if (header.readableBytes() < HEADER_BYTES - 1) {
          return whole;
        }
        int length = header.readInt();
        ByteBuf block = Unpooled.wrappedBuffer(in.readNBytes(Math.max(length, 0)));
        if (block.readableBytes() < length) {
          return whole;
        }
        if (length < 0 || header.readInt() != checksum(block)) {
          throw new IOException(file + " is damaged in the block at byte " + whole);
        }
        whole += HEADER_BYTES + (long) length;
        blocks.accept(block);
      }
    }
  }

  private static int checksum(ByteBuf block) {
    CRC32C crc = new CRC32C();
    crc.update(block.nioBuffer());
    return (int) crc.getValue();
  }
}
