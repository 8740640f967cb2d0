package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Lag;
import dev.leasehold.internal.member.Tuning;

/**
 * Limits the calls of a member that is short of CPU, far below {@link Admission}'s least window.
 * Where hundreds of members share the cores, each makes few calls, and together they are too many.
 *
 * <p>It begins only when the engine is late and, round after round, many calls take half of their
 * timeout while few are answered in good time. A slow store does not make the engine late, a busy
 * machine alone does not make calls so slow, and a dead shard leaves the others' answers quick.
 */
final class Ration {
  static final int NONE = Integer.MAX_VALUE;

  /** A call that waits costs no CPU, while a caller that is refused at once may retry at once. */
  static final int LONGEST_LINE = 512;

  private static final int LEAST = 2;
  private static final int MOST = 1 << 20;
  private static final long ROUND_NANOS = 2 * Tuning.ADMISSION_ROUND_NANOS;

  /** The calls that an outage has held up are overdue too, but they end together. */
  private static final int TROUBLED_ROUNDS = 3;

  /** It ends once it has held no call for this many rounds. */
  private static final int CALM_ROUNDS = 6;

  // Parts of a call's timeout.
  private static final int OVERDUE = 2;
  private static final int LONGEST_WAIT = 3;
  private static final int SLOW = 8;
  private static final int QUICK = 64;

  private final Lag lag;
  private int limit = NONE;
  private int troubledRounds;
  private int calmRounds;

  // This round.
  private long roundNanos;
  private int ends;
  private int overdueEnds;
  private int answers;
  private int slowAnswers;
  private boolean held;

  Ration(Lag lag) {
    this.lag = lag;
  }

  /** Returns how many calls may be under way, or {@link #NONE}. */
  int limit() {
    return limit;
  }

  /** Returns whether another call may start, and notes it if not. */
  boolean allows(int underWay) {
    held |= underWay >= limit;
    return underWay < limit;
  }

  /** Whether a call in line should give way to newer ones, which have more time left. */
  boolean hasWaitedTooLong(PendingCall call, long nowNanos) {
    return limit != NONE
        && nowNanos - call.startNanos > (call.deadlineNanos - call.startNanos) / LONGEST_WAIT;
  }

  void timedOut() {
    ends++;
    overdueEnds++;
  }

  void answered(long tookNanos, long timeoutNanos) {
    ends++;
    answers++;
    overdueEnds += tookNanos > timeoutNanos / OVERDUE ? 1 : 0;
    if (tookNanos > timeoutNanos / SLOW) {
      slowAnswers++;
    } else if (held && slowAnswers == 0 && tookNanos < timeoutNanos / QUICK) {
      limit = Math.min(MOST, limit + 1);
    }
  }

  void endRound(long nowNanos) {
    long elapsedNanos = nowNanos - roundNanos;
    if (elapsedNanos < ROUND_NANOS) {
      return;
    }
    boolean troubled = 4 * overdueEnds > ends && 2 * slowAnswers >= answers;
    if (ends > 0) {
      troubledRounds = troubled ? troubledRounds + 1 : 0;
    }
    // Once it has begun it aims far lower, since a slow call brings pings, look-ups and resends.
    boolean tooMany =
        (troubled && troubledRounds >= TROUBLED_ROUNDS)
            || (limit != NONE && 4 * slowAnswers > answers);
    if (tooMany && lag.isStarved()) {
      // No more than are answered in a round, at the present pace.
      limit = (int) Math.max(LEAST, Math.min(2L * limit / 3, answers * ROUND_NANOS / elapsedNanos));
      calmRounds = 0;
    } else if (held) {
      limit = Math.min(MOST, limit + 1 + limit / 8);
      calmRounds = 0;
    } else if (limit != NONE && ++calmRounds >= CALM_ROUNDS) {
      limit = NONE;
    }
    roundNanos = nowNanos;
    ends = 0;
    overdueEnds = 0;
    answers = 0;
    slowAnswers = 0;
    held = false;
  }
}
