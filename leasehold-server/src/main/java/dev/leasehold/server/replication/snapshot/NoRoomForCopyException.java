package dev.leasehold.server.replication.snapshot;

import java.io.IOException;

/**
 * A replica needs its leader's snapshot, and has room for that only in the place of its own data.
 */
public final class NoRoomForCopyException extends IOException {
  private static final long serialVersionUID = 1;

  NoRoomForCopyException(long neededBytes, long freeBytes) {
    super(
        "A copy of the leader's snapshot needs %d MiB, and the disk has %d MiB free beside this replica's outdated data"
            .formatted(neededBytes >> 20, freeBytes >> 20));
  }
}
