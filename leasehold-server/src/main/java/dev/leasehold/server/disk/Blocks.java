package dev.leasehold.server.disk;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A file of blocks, each with a length and a checksum: a snapshot or an audit record. The first
 * block names the format and its version.
 */
public final class Blocks implements Closeable {
  /** The version of these files, and of the coordinator's log entries. */
  public static final int VERSION = 1;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final Path path;
  private final FileChannel file;
  private int version;

  private Blocks(Path path, FileChannel file) {
    this.path = path;
    this.file = file;
  }

  public static void checkVersion(String what, int version) {
    checkVersion(what, version, VERSION);
  }

  private static void checkVersion(String what, int version, int newest) {
    if (version < VERSION || version > newest) {
      throw new MalformedException(
          what + " of version " + version + "; this build reads up to version " + newest);
    }
  }

  /** Opens a file after its last whole block, or starts one. */
  public static Blocks append(Path path, String format) throws IOException {
    return append(path, format, VERSION);
  }

  /** The same, for a format that has a version of its own. */
  public static Blocks append(Path path, String format, int version) throws IOException {
    Blocks blocks =
        new Blocks(
            path,
            FileChannel.open(
                path,
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE));
    try {
      if (blocks.file.size() == 0) {
        blocks.write(
            new Buffer(Wire.toBytes(out -> Wire.putString(out.writeByte(version), format))));
      } else {
        blocks.checkFormat(format, version);
        while (blocks.next() != null) {}
        blocks.file.truncate(blocks.file.position());
      }
      return blocks;
    } catch (IOException | RuntimeException e) {
      blocks.close();
      throw e;
    }
  }

  public static Blocks read(Path path, String format) throws IOException {
    return read(path, format, VERSION);
  }

  /** Opens a file of any version up to the given one. */
  public static Blocks read(Path path, String format, int newest) throws IOException {
    Blocks blocks = new Blocks(path, FileChannel.open(path));
    try {
      blocks.checkFormat(format, newest);
      return blocks;
    } catch (IOException | RuntimeException e) {
      blocks.close();
      throw e;
    }
  }

  private void checkFormat(String format, int newest) throws IOException {
    Buffer head = next();
    if (head != null) {
      version = head.readUnsignedByte();
      checkVersion(path.toString(), version, newest);
    }
    if (head == null || !Wire.getString(head).equals(format)) {
      throw new IOException(path + " is not a " + format);
    }
  }

  /** Returns the version of a file that has been opened for reading. */
  public int version() {
    return version;
  }

  /** Writes all that is readable as one block. */
  public void write(Buffer content) throws IOException {
    write(content.nioBuffer());
  }

  /** Writes all that remains as one block, and leaves the position as it is. */
  public void write(ByteBuffer content) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    header.putInt(content.remaining()).putInt(checksum(content.duplicate())).flip();
    ByteBuffer[] parts = {header, content.duplicate()};
    while (header.hasRemaining() || parts[1].hasRemaining()) {
      file.write(parts);
    }
  }

  /** Returns the next block, or null if the file ends before the block does. */
  public @Nullable Buffer next() throws IOException {
    long start = file.position();
    long room = file.size() - start - HEADER_BYTES;
    if (room < 0) {
      return null;
    }
    ByteBuffer header = fill(HEADER_BYTES);
    int length = header.getInt();
    if (length < 0 || length > room) {
      file.position(start);
      return null;
    }
    ByteBuffer content = fill(length);
    if (checksum(content.duplicate()) != header.getInt()) {
      throw new IOException(path + " is damaged at byte " + start);
    }
    return Buffer.copyOf(content);
  }

  /** Returns the next block, which must be there. */
  public Buffer require() throws IOException {
    Buffer block = next();
    if (block == null) {
      throw new EOFException(path + " is cut short");
    }
    return block;
  }

  public void sync() throws IOException {
    file.force(true);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private ByteBuffer fill(int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (file.read(buffer) < 0) {
        throw new EOFException(path + " is cut short");
      }
    }
    return buffer.flip();
  }

  /** It covers the length too, so that a run of zeros is not a valid empty block. */
  private static int checksum(ByteBuffer content) {
    CRC32C crc = new CRC32C();
    crc.update(content.remaining());
    crc.update(content);
    return (int) crc.getValue();
  }
}
