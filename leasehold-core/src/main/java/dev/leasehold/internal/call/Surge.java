package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;

/**
 * Notices that a {@link Lane} starts far more calls than usual. Each turn of an overrun server is
 * longer than the last, so a sudden flood would put seconds of work in front of all other callers
 * before a queue had stood for long enough to narrow the window. Steady load never counts as one.
 */
final class Surge {
  private static final long PERIOD_NANOS = 50 * Timing.MILLISECOND_NANOS;

  /** So many starts in one period are never a surge. */
  private static final int FEW = 4;

  /** The usual rate is that of about so many periods. */
  private static final int USUAL_PERIODS = 16;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private long periodEndNanos = NEVER;
  private int periods;
  private int started;
  private double usuallyStarted;
  private long surgedNanos = NEVER;

  /** When the next answer is overdue, if one is owed, and how long one may take. */
  private long overdueNanos = NEVER;

  private boolean isOwed = true;
  private long patienceNanos;

  /**
   * Whether a call must wait for the next period, since answers have just stopped coming. A silence
   * that goes on is a pause, or a store that has turned slow.
   */
  boolean holdsBack(long nowNanos) {
    roll(nowNanos);
    return isOwed
        && nowNanos > overdueNanos
        && nowNanos < overdueNanos + Tuning.STANDING_NANOS
        && exceedsUsual();
  }

  private boolean exceedsUsual() {
    return started >= FEW + 1.5 * usuallyStarted;
  }

  boolean wasOnSince(long nanos) {
    return surgedNanos >= nanos;
  }

  long periodEndNanos() {
    return periodEndNanos;
  }

  void started(long nowNanos) {
    roll(nowNanos);
    started++;
    surgedNanos = exceedsUsual() ? nowNanos : surgedNanos;
    if (!isOwed) {
      isOwed = true;
      overdueNanos = nowNanos + patienceNanos;
    }
  }

  /** Hears of an answer that took so long, besides any queue. */
  void answered(long tookNanos) {
    patienceNanos = Tuning.QUEUE_NANOS + 2 * tookNanos;
    isOwed = false;
  }

  private void roll(long nowNanos) {
    if (nowNanos < periodEndNanos) {
      return;
    }
    if (periodEndNanos != NEVER) {
      periods = Math.min(periods + 1, USUAL_PERIODS);
      usuallyStarted += (started - usuallyStarted) / periods;
      usuallyStarted /= 1 + (double) (nowNanos - periodEndNanos) / PERIOD_NANOS / USUAL_PERIODS;
    }
    started = 0;
    periodEndNanos = nowNanos + PERIOD_NANOS;
  }
}
