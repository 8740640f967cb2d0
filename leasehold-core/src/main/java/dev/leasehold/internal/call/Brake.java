package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;

/**
 * Limits the starts of a {@link Lane} from the first sign of a queue, while its window is still
 * open. A window narrows only for a queue that has stood, and each turn of an overrun server is
 * longer than the last. So a sudden flood would put seconds of work in front of all other callers.
 *
 * <p>After an answer that has queued for long, calls start only as others are answered. When
 * answers stop coming, they start at little over the usual rate. The brake refuses no call, and one
 * answer that has met no queue releases it. See journal/overload/priorities.md.
 */
final class Brake {
  private static final long PERIOD_NANOS = 50 * Timing.MILLISECOND_NANOS;

  /** So many may start in any period, since those under way may be stuck on their keys. */
  private static final int LEAST = 4;

  /** The usual rate is that of about so many periods. */
  private static final int USUAL_PERIODS = 16;

  /** The turn after the one that has reported a queue may take this long. */
  private static final long QUEUE_LASTS_NANOS = 3 * Timing.SECOND_NANOS;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private long periodEndNanos = NEVER;
  private int periods;
  private int started;
  private double usuallyStarted;

  /** The starts that answers have made room for. */
  private double earned;

  /** When an answer last reported a queue, unless a later call has met none. */
  private long queuedNanos = NEVER;

  private long queuedSinceNanos = NEVER;

  /** When a call first started after the last answer, and how long the next one may take. */
  private long owedSinceNanos = NEVER;

  private boolean isOwed = true;
  private long patienceNanos;

  boolean admits(long nowNanos) {
    roll(nowNanos);
    if (hasQueue(nowNanos)) {
      return started < LEAST + earned;
    }
    // A silence that goes on is a pause, or a store that has turned slow.
    long overdueNanos = isOwed ? nowNanos - owedSinceNanos - patienceNanos : 0;
    return overdueNanos <= 0
        || overdueNanos >= Tuning.STANDING_NANOS
        || started < LEAST + 1.5 * usuallyStarted;
  }

  private boolean hasQueue(long nowNanos) {
    return nowNanos - queuedNanos < QUEUE_LASTS_NANOS;
  }

  /** Returns when more may start, even if no answer comes. */
  long periodEndNanos() {
    return periodEndNanos;
  }

  void started(long nowNanos) {
    roll(nowNanos);
    started++;
    if (!isOwed) {
      isOwed = true;
      owedSinceNanos = nowNanos;
    }
  }

  /**
   * Hears an answer. At first it steers for half of the queue that is allowed, since more is on its
   * way than answers tell. Then it steers for twice that queue, so that the window still narrows.
   */
  void answered(long tookNanos, long queueNanos, double allowedNanos, long nowNanos) {
    roll(nowNanos);
    if (queueNanos > Math.max(Tuning.QUEUE_NANOS, tookNanos / 2)) {
      if (!hasQueue(nowNanos)) {
        earned = started;
        queuedSinceNanos = nowNanos;
      }
      queuedNanos = nowNanos;
    } else if (nowNanos - tookNanos > queuedNanos) {
      // The last calls to reach a long turn have hardly waited. Only one sent since is news.
      queuedNanos = NEVER;
    }
    boolean isNew = nowNanos - queuedSinceNanos < Tuning.STANDING_NANOS;
    double aimNanos = isNew ? allowedNanos / 2 : 2 * allowedNanos;
    earned += aimNanos / Math.max((double) queueNanos, aimNanos / 2);
    patienceNanos = Tuning.QUEUE_NANOS + 2 * (tookNanos - queueNanos);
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
    // Answers come in batches, and the calls that they make room for need not.
    earned = Math.max(0, Math.min(earned - started, started));
    started = 0;
    periodEndNanos = nowNanos + PERIOD_NANOS;
  }
}
