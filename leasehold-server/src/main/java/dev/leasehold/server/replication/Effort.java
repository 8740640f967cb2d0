package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;

/**
 * How slow a role has lately been to apply entries. A follower takes on no more than half a second
 * of them, since it must apply all before it can lead. Its leader then waits for it.
 */
final class Effort {
  private static final long BACKLOG_NANOS = 500 * Timing.MILLISECOND_NANOS;

  /** One stall among few entries must not leave room for next to nothing. */
  private static final long LEAST_BACKLOG_BYTES = 128 << 10;

  private long bytes;
  private long nanos;
  private volatile long backlogBytes = Long.MAX_VALUE;

  /** Hears, on the role's thread, how long some entries took. */
  void add(int moreBytes, long moreNanos) {
    if (nanos > BACKLOG_NANOS) {
      bytes /= 2;
      nanos /= 2;
    }
    bytes += moreBytes;
    nanos += moreNanos;
    backlogBytes = Math.max(LEAST_BACKLOG_BYTES, (long) ((double) bytes / nanos * BACKLOG_NANOS));
  }

  /** Returns how many bytes of entries it applies in that time. Any thread may ask. */
  long backlogBytes() {
    return backlogBytes;
  }
}
