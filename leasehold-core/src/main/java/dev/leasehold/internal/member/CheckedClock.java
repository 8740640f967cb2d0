package dev.leasehold.internal.member;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A member's clocks, with its time of day checked against the coordinator's. A key is due only once
 * both say so, and a life counts from the later of the two. So if one of them is wrong, keys live
 * too long, and none ends early.
 *
 * <p>The coordinator's time comes with each renewal, and is counted on by the monotonic clock. Any
 * thread may read it.
 */
public final class CheckedClock implements Clock {
  /** After an outage a request is old though its answer is not, so no age counts for more. */
  private static final long MOST_AGE_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private static final long WARNING_MILLIS = 10_000;
  private static final Logger LOG = Logs.of(CheckedClock.class);

  /**
   * The coordinator's time.
   *
   * @param aheadMillis how far it is ahead of the monotonic clock, at least
   * @param doubtMillis how much further it may be, by the delay of the message
   * @param disputeMillis how much further another replica's clock is, if neither has a majority
   */
  private record Told(long aheadMillis, long doubtMillis, long disputeMillis) {}

  private final Clock machine;

  /** Null until the member has joined. */
  private volatile @Nullable Told told;

  private long nextWarningNanos;

  public CheckedClock(Clock machine) {
    this.machine = machine;
  }

  /**
   * Takes the coordinator's time, which it read at most {@code ageNanos} ago. A time that a
   * majority gave is not given up for one that is in dispute, or that may have lain unread through
   * a pause: then this returns false.
   */
  public boolean told(long millis, long latestMillis, long ageNanos) {
    Told last = told;
    if ((latestMillis > millis || ageNanos >= MOST_AGE_NANOS)
        && last != null
        && last.disputeMillis == 0) {
      return false;
    }
    long nowNanos = machine.nanos();
    // Each of the two clocks is read in whole milliseconds.
    long doubtMillis = Math.min(ageNanos, MOST_AGE_NANOS) / Timing.MILLISECOND_NANOS + 3;
    told =
        new Told(
            millis - 1 - nowNanos / Timing.MILLISECOND_NANOS, doubtMillis, latestMillis - millis);

    long offMillis = machine.wallMillis() - millis;
    if (Math.abs(offMillis) > WARNING_MILLIS && nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + Tuning.LOG_GAP_NANOS;
      LOG.warn(
          "This machine's clock is {} s {} the coordinator's. Keys may outlive their time by that much",
          Math.abs(offMillis) / 1000,
          offMillis > 0 ? "ahead of" : "behind");
    }
    return true;
  }

  @Override
  public long nanos() {
    return machine.nanos();
  }

  @Override
  public long wallMillis() {
    return machine.wallMillis();
  }

  @Override
  public long advancedMillis() {
    return machine.advancedMillis();
  }

  @Override
  public long expiryMillis() {
    Told last = told;
    long millis = wallMillis();
    return advancedMillis()
        + (last == null ? millis : Math.min(millis, millisBy(last) + last.doubtMillis));
  }

  @Override
  public long birthMillis() {
    Told last = told;
    long millis = wallMillis();
    return advancedMillis()
        + (last == null ? millis : Math.max(millis, millisBy(last) + last.disputeMillis));
  }

  /** A clock that is right is more exact than what the coordinator has told, and is left alone. */
  @Override
  public long historyMillis() {
    Told last = told;
    return last == null
        ? expiryMillis()
        : Math.max(expiryMillis(), advancedMillis() + millisBy(last));
  }

  private long millisBy(Told last) {
    return nanos() / Timing.MILLISECOND_NANOS + last.aheadMillis;
  }
}
