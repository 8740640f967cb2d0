package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;

/**
 * The clock that other members state their writes' deadlines in. It advances when either of the
 * machine's clocks does, so that it is not held back by a suspension, which stops the monotonic
 * one. A wall clock that jumps ahead only ends some writes early, and their callers send them
 * again.
 */
public final class SteadyClock {
  /** The two clocks are read one after the other, and the wall clock is coarse. */
  private static final long NOISE_MILLIS = 5;

  private final Clock clock;
  private long wallAheadMillis;

  /** It starts above zero, which stands for no time. */
  private long addedMillis = 1;

  SteadyClock(Clock clock) {
    this.clock = clock;
    wallAheadMillis = clock.wallMillis() - clock.nanos() / Timing.MILLISECOND_NANOS;
  }

  /** Returns the time, given a fresh reading of the monotonic clock. */
  public long millis(long nowNanos) {
    long nowMillis = nowNanos / Timing.MILLISECOND_NANOS;
    long gainedMillis = clock.wallMillis() - nowMillis - wallAheadMillis;
    if (Math.abs(gainedMillis) > NOISE_MILLIS) {
      wallAheadMillis += gainedMillis;
      addedMillis += Math.max(0, gainedMillis);
    }
    return nowMillis + addedMillis;
  }

  /** Returns a time for which it will surely not have reached {@code untilMillis}. */
  public long nanosBefore(long untilMillis) {
    return (untilMillis - millis(clock.nanos()) - NOISE_MILLIS - 1) * Timing.MILLISECOND_NANOS;
  }
}
