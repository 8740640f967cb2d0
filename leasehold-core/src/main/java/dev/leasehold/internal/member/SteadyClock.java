package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.protocol.Until;
import java.time.Duration;

/**
 * The clock that other members state their writes' deadlines in. It advances when either of the
 * machine's clocks does. If the two {@linkplain Until disagree}, any time may have passed, so it
 * leaps beyond every deadline. That only ends some writes early, and their callers send them again.
 */
public final class SteadyClock {
  /** The two clocks are read one after the other, and the wall clock is coarse. */
  private static final long NOISE_MILLIS = 5;

  private static final long LEAP_MILLIS = Duration.ofDays(1).toMillis();

  private final Clock clock;
  private long wallAheadMillis;

  /** It starts above zero, which stands for no time. */
  private long addedMillis = 1;

  SteadyClock(Clock clock) {
    this.clock = clock;
    wallAheadMillis = compareClocks();
  }

  /** Returns the time, given a fresh reading of the monotonic clock. */
  public long millis(long nowNanos) {
    long nowMillis = nowNanos / Timing.MILLISECOND_NANOS;
    if (Math.abs(clock.wallMillis() - nowMillis - wallAheadMillis) > NOISE_MILLIS) {
      long gainedMillis = compareClocks() - wallAheadMillis;
      wallAheadMillis += gainedMillis;
      addedMillis +=
          Math.abs(gainedMillis) > Until.DISAGREEMENT_MILLIS
              ? LEAP_MILLIS
              : Math.max(0, gainedMillis);
    }
    return nowMillis + addedMillis;
  }

  /** Returns how far the wall clock is ahead, from readings between which no pause has come. */
  private long compareClocks() {
    while (true) {
      long nanos = clock.nanos();
      long wallMillis = clock.wallMillis();
      if (clock.nanos() - nanos < Timing.MILLISECOND_NANOS) {
        return wallMillis - nanos / Timing.MILLISECOND_NANOS;
      }
    }
  }

  /** Returns a time for which it will surely not have reached {@code untilMillis}. */
  public long nanosBefore(long untilMillis) {
    return (untilMillis - millis(clock.nanos()) - NOISE_MILLIS - 1) * Timing.MILLISECOND_NANOS;
  }
}
