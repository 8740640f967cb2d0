package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;

/**
 * How slow a role has lately been to apply entries. A follower takes on no more than half a second
 * of them, since it must apply all before it can lead. Its leader then waits for it.
 */
final class Effort {
  private static final long BACKLOG_NANOS = 500 * Timing.MILLISECOND_NANOS;

  /** One stall among few entries must not leave room for next to nothing. */
  private static final int MOST_WEIGHT = 256;

  private final int backlogBytes;
  private long bytes;
  private long nanos;
  private volatile int weight = 1;

  Effort(int backlogBytes) {
    this.backlogBytes = backlogBytes;
  }

  /** Hears, on the role's thread, how long some entries took. */
  void add(int moreBytes, long moreNanos) {
    if (nanos > BACKLOG_NANOS) {
      bytes /= 2;
      nanos /= 2;
    }
    bytes += moreBytes;
    nanos += moreNanos;
    double backlogNanos = (double) nanos / bytes * backlogBytes;
    weight = (int) Math.min(MOST_WEIGHT, Math.max(1, backlogNanos / BACKLOG_NANOS));
  }

  /** Returns for how many bytes of the backlog each byte counts. Any thread may ask. */
  int weight() {
    return weight;
  }
}
