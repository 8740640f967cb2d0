package dev.leasehold.internal.member;

import dev.leasehold.internal.inspect.SlowLog;
import java.util.concurrent.atomic.AtomicLongArray;

/** The numbers behind {@code Stats}. Each has one writing thread, and any thread may read it. */
public final class Counters {
  /** One number. */
  public enum Counter {
    OWNED_KEYS,
    OWNED_BYTES,
    STORE_STALL_MILLIS,
    UNREACHED_MEMBERS,
    DIRECT_READS,
    WRITES,
    FORWARDS,
    SERVED,
    LOOKUPS,
    CLAIMS,
    COMMITS,
    HISTORY_RECORDS,
    HISTORY_BYTES,
    FEED_BYTES,
    FEED_HANDLED,
    FEED_FAILED,
    FEED_GAPS,
    FEED_LAG_MILLIS,
    TIMERS_RUN,
    TIMERS_FAILED,
    TIMERS_REFUSED,
    TIMERS_LATE_MILLIS,
    MOVES,
    LOANS,
    EVICTIONS,
    RENEWALS,
    EXPIRIES
  }

  public final SlowLog slowLog = new SlowLog();

  private final AtomicLongArray counts = new AtomicLongArray(Counter.values().length);

  public void add(Counter counter, long amount) {
    counts.setRelease(counter.ordinal(), counts.getPlain(counter.ordinal()) + amount);
  }

  public void set(Counter counter, long value) {
    counts.setRelease(counter.ordinal(), value);
  }

  public long get(Counter counter) {
    return counts.getAcquire(counter.ordinal());
  }
}
