package dev.leasehold.server.replication.log;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Data that had been synced is no longer as it was written. */
public final class DamagedDiskException extends IOException {
  private static final long serialVersionUID = 1;

  /** What was found, without the advice. */
  public final String found;

  public DamagedDiskException(String found) {
    this(found, null);
  }

  public DamagedDiskException(String found, @Nullable Throwable cause) {
    super(
        found
            + ". Once status shows that the group's other replicas have all caught up, or that they run and elect no leader, move this server's data folder away and start it again: it will copy them.",
        cause);
    this.found = found;
  }
}
