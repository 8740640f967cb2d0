package dev.leasehold.server.coordinator;

import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Something that the lease group decides once and for good. Its log entry is a mark and a version.
 * Its file has only a header, and is in the snapshots that are taken once it is set.
 */
final class LoggedFlag {
  private final byte mark;
  private final String file;
  private final String format;
  private boolean set;

  LoggedFlag(char mark, String file, String format) {
    this.mark = (byte) mark;
    this.file = file;
    this.format = format;
  }

  boolean isSet() {
    return set;
  }

  byte[] entry() {
    return new byte[] {mark, Blocks.VERSION};
  }

  /** See {@link LeasePart#apply}. */
  boolean apply(byte[] entry) {
    if (entry[0] != mark) {
      return false;
    }
    Blocks.checkVersion("the log entry " + file, entry[1]);
    set = true;
    return true;
  }

  Role.Snapshot snapshot() {
    if (!set) {
      return directory -> {};
    }
    return directory -> {
      try (Blocks blocks = Blocks.append(directory.resolve(file), format)) {
        blocks.sync();
      }
    };
  }

  void restore(Path directory) throws IOException {
    set = Files.exists(directory.resolve(file));
    if (set) {
      Blocks.read(directory.resolve(file), format).close();
    }
  }
}
