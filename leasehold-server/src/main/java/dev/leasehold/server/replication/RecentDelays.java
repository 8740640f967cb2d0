package dev.leasehold.server.replication;

import java.util.Arrays;

/** The last few times that something took. One or two long pauses among them count for nothing. */
final class RecentDelays {
  private static final int KEPT = 20;
  private static final int PAUSES = 2;

  private final long[] nanos = new long[KEPT];
  private int next;
  private long usualNanos;

  void add(long tookNanos) {
    nanos[next] = tookNanos;
    next = (next + 1) % KEPT;
    long[] sorted = nanos.clone();
    Arrays.sort(sorted);
    usualNanos = Arrays.stream(sorted, 0, KEPT - PAUSES).sum() / (KEPT - PAUSES);
  }

  /** Returns their mean. A median would miss a process that is stopped for a third of its time. */
  long usualNanos() {
    return usualNanos;
  }
}
