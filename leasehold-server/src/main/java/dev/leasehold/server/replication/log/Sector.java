package dev.leasehold.server.replication.log;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file's first 512 bytes: kind, version, fields and checksum. They are rewritten in place, since
 * a disk writes one sector whole or not at all.
 */
final class Sector {
  static final int BYTES = 512;
  private static final int VERSION = 1;
  private static final int CHECKED_BYTES = BYTES - Integer.BYTES;

  private Sector() {}

  /** Writes and syncs the sector. */
  static void write(FileChannel file, int kind, Consumer<Buffer> fields) throws IOException {
    ByteBuffer sector = ByteBuffer.allocate(BYTES);
    fields.accept(new Buffer(sector.array()).clear().writeInt(kind).writeInt(VERSION));
    sector.putInt(CHECKED_BYTES, Records.checksum(sector.slice(0, CHECKED_BYTES)));
    DiskFiles.write(file, sector, 0);
    file.force(false);
  }

  /** Returns the fields, or null if the sector was never written. */
  static @Nullable Buffer read(Path path, FileChannel file, int kind) throws IOException {
    ByteBuffer sector = DiskFiles.read(file, 0, BYTES).clear();
    if (sector.equals(ByteBuffer.allocate(BYTES))) {
      return null;
    }
    Buffer fields = Buffer.copyOf(sector);
    if (fields.readInt() != kind
        || sector.getInt(CHECKED_BYTES) != Records.checksum(sector.slice(0, CHECKED_BYTES))) {
      throw new DamagedDiskException(path + " has a damaged header");
    }
    int version = fields.readInt();
    if (version != VERSION) {
      throw new IOException(path + " has format " + version + "; this build reads " + VERSION);
    }
    return fields;
  }
}
