package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.CRC32C;

/**
 * A checksum over the small files of a RocksDB checkpoint. RocksDB checks its tables' blocks, but
 * takes some damage in its list of tables for a torn write, and then opens an older state.
 */
final class CheckpointSeal {
  private static final String FILE = "seal";
  private static final String FORMAT = "Leasehold checkpoint seal";

  private CheckpointSeal() {}

  static void write(Path checkpoint) throws IOException {
    try (Blocks file = Blocks.append(checkpoint.resolve(FILE), FORMAT)) {
      file.write(new Buffer(Long.BYTES).writeLong(checksum(checkpoint)));
      file.sync();
    }
  }

  /** Passes a checkpoint of release 0.1.0, which has no seal. */
  static void check(Path checkpoint) throws IOException {
    if (Files.exists(checkpoint.resolve(FILE))) {
      try (Blocks file = Blocks.read(checkpoint.resolve(FILE), FORMAT)) {
        if (file.require().readLong() != checksum(checkpoint)) {
          throw new DamagedDiskException("The snapshot " + checkpoint + " is damaged");
        }
      }
    }
  }

  private static long checksum(Path checkpoint) throws IOException {
    CRC32C crc = new CRC32C();
    for (Path file : Folders.list(checkpoint).stream().sorted().toList()) {
      if (!Database.isImmutable(file) && !file.endsWith(FILE)) {
        crc.update(Files.readAllBytes(file));
      }
    }
    return crc.getValue();
  }
}
