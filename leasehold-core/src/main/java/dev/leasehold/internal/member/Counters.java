package dev.leasehold.internal.member;

import java.util.concurrent.atomic.AtomicLongArray;

/** The numbers behind {@code Stats}. Each has one writing thread, and any thread may read it. */
public final class Counters {
  /** One number. */
  public enum Counter {
    OWNED_KEYS,
    OWNED_BYTES,
    DIRECT_READS,
    WRITES,
    FORWARDS,
    SERVED,
    LOOKUPS,
    CLAIMS,
    COMMITS,
    MOVES,
    LOANS,
    EVICTIONS,
    RENEWALS,
    EXPIRIES
  }

  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

  public void add(Counter counter, long amount) {
    counts.setRelease(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
  }

  public long get(Counter counter) {
    return counts.getAcquire(counter.ordinal());
  }
}
