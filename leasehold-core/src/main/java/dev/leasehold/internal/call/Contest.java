package dev.leasehold.internal.call;

import dev.leasehold.internal.protocol.Timing;

/**
 * Whether this member has lately refused a write for overload. Only then do its reads yield. At
 * other times a short queue would gain writes nothing, and cost reads that there is room for.
 */
final class Contest {
  private static final long LASTS_NANOS = 3 * Timing.SECOND_NANOS;

  private volatile boolean refused;
  private volatile boolean wasOn;
  private long untilNanos = Long.MIN_VALUE;

  /** Any thread may tell. */
  void refusedWrite() {
    if (!refused) {
      refused = true;
    }
  }

  boolean isOn(long nowNanos) {
    if (refused) {
      refused = false;
      untilNanos = nowNanos + LASTS_NANOS;
    }
    if (wasOn != nowNanos < untilNanos) {
      wasOn = nowNanos < untilNanos;
    }
    return nowNanos < untilNanos;
  }

  /** Any thread may ask. */
  boolean mayBeOn() {
    return refused || wasOn;
  }
}
