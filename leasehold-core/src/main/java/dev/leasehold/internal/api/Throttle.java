package dev.leasehold.internal.api;

import dev.leasehold.internal.protocol.Timing;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Turns calls away while those ahead of them stand in a queue, wherever that queue is. Without it,
 * an overloaded cluster spends its time on calls that then time out, and on their resends.
 *
 * <p>The sign of a queue is that even the quickest call is slow. A dead owner or shard slows only
 * some calls, so it turns none away.
 */
final class Throttle {
  private static final long INTERVAL_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long SLOW_NANOS = 250 * Timing.MILLISECOND_NANOS;
  private static final int SLOW_INTERVALS = 3;

  /** So many calls are always let in, since they make no long queue. */
  private static final int MIN_LIMIT = 1024;

  private final AtomicInteger waiting = new AtomicInteger();
  private volatile long limit = Integer.MAX_VALUE;
  private int ended;
  private long quickestNanos = Long.MAX_VALUE;
  private long intervalNanos;
  private int slowIntervals;

  /** Returns whether a call may start. If so, {@link #ended} must follow. */
  boolean admit() {
    if (waiting.get() >= limit) {
      return false;
    }
    waiting.incrementAndGet();
    return true;
  }

  synchronized void ended(long tookNanos, long nowNanos) {
    waiting.decrementAndGet();
    ended++;
    quickestNanos = Math.min(quickestNanos, tookNanos);
    long elapsedNanos = nowNanos - intervalNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    slowIntervals = quickestNanos > SLOW_NANOS ? slowIntervals + 1 : 0;
    if (slowIntervals >= SLOW_INTERVALS) {
      // As many as end in one interval, at the present pace.
      limit = Math.max(MIN_LIMIT, Math.min(limit, ended * INTERVAL_NANOS / elapsedNanos));
    } else if (quickestNanos < INTERVAL_NANOS) {
      limit = Math.min(Integer.MAX_VALUE, limit + limit / 4);
    }
    intervalNanos = nowNanos;
    ended = 0;
    quickestNanos = Long.MAX_VALUE;
  }
}
