package dev.leasehold.server.replication.snapshot;

import java.io.IOException;
import java.nio.file.Path;

/** What a role can tell of its own snapshots' files. These calls come on any thread. */
public interface SnapshotCheck {
  /**
   * Whether a file has checksums of its own, which are checked whenever a part of it is read. It is
   * then not read whole at each snapshot and each start, and {@link #checkFile} must cover it.
   */
  default boolean checksItself(Path file) {
    return false;
  }

  /** Reads and checks all of a file that checks itself. */
  default void checkFile(Path file) throws IOException {}

  /** Checks all else that the role's own checksums cover, without loading the snapshot. */
  default void checkSnapshot(Path directory) throws IOException {}
}
