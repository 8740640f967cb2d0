package dev.leasehold.internal.call;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Tells the threads that make calls in bulk from those that make a few, so that the first are
 * refused before the second. Any thread may ask.
 *
 * <p>Threads may share a slot, and its count is not exact. One that is wrongly taken for a flood is
 * only refused as early as the floods are.
 */
final class Floods {
  /** A thread floods if it has made this many calls in this period of 134 ms, or in the last. */
  private static final int MANY_CALLS = 64;

  private static final int PERIOD_BITS = 27;
  private static final int SLOTS = 256;

  /** Each slot has a cache line: its period, its calls in that, and those in the one before. */
  private static final int STRIDE = 8;

  private final AtomicLongArray slots = new AtomicLongArray(SLOTS * STRIDE);

  /** Counts so many calls of a thread, and returns whether it floods. */
  boolean count(long thread, int more, long nowNanos) {
    int slot = (int) (thread & (SLOTS - 1)) * STRIDE;
    long period = nowNanos >> PERIOD_BITS;
    long counted = slots.getOpaque(slot);
    long calls = slots.getOpaque(slot + 1);
    if (counted != period) {
      slots.setOpaque(slot, period);
      slots.setOpaque(slot + 2, counted == period - 1 ? calls : 0);
      calls = 0;
    }
    slots.setOpaque(slot + 1, calls + more);
    return Math.max(calls, slots.getOpaque(slot + 2)) >= MANY_CALLS;
  }
}
