package dev.leasehold.server.store;

import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Checks every byte of a table in a RocksDB checkpoint. It goes by its own blocks' checksums, which
 * are as old as its data. One that was taken at a snapshot would vouch for what had rotted before.
 */
final class CheckpointCheck {
  private CheckpointCheck() {}

  static void table(Path file) throws IOException {
    try (Options options = new Options();
        SstFileReader table = new SstFileReader(options)) {
      table.open(file.toString());
      table.verifyChecksum();
    } catch (RocksDBException e) {
      throw new DamagedDiskException(
          "The snapshot file " + file + " is damaged: " + e.getMessage(), e);
    }
  }
}
