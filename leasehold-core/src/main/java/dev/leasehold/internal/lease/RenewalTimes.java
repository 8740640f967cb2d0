package dev.leasehold.internal.lease;

import java.util.Arrays;

/**
 * How long a lease's renewals have taken in the last four seconds. Every member renews at the same
 * server, so these compare the members' links. The lease keeper adds, and any thread may ask.
 */
public final class RenewalTimes {
  private static final int KEPT = 8;

  private final long[] nanos = new long[KEPT];
  private int next;
  private volatile long leastNanos;
  private volatile long medianNanos;

  void add(long tookNanos) {
    nanos[next] = tookNanos;
    next = (next + 1) % KEPT;
    long[] sorted = nanos.clone();
    Arrays.sort(sorted);
    leastNanos = sorted[0];
    medianNanos = sorted[KEPT / 2];
  }

  public long leastNanos() {
    return leastNanos;
  }

  public long medianNanos() {
    return medianNanos;
  }
}
