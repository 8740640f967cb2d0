package dev.leasehold.server.replication.log;

import java.io.IOException;

/** Data that had been synced is no longer as it was written. */
public final class DamagedDiskException extends IOException {
  private static final long serialVersionUID = 1;

  public DamagedDiskException(String found) {
    super(
        found
            + ". If the group's other replicas are sound, move this server's data folder away and"
            + " start it again: it will copy them.");
  }
}
