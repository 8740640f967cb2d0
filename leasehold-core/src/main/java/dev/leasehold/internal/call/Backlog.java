package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;

/**
 * How many calls this process takes on for one key or one {@link Lane}, once those have begun to
 * wait. It is the gate's one rule for when an overload begins and ends.
 *
 * <p>There is no limit while a new call would be answered in good time, or while the backlog
 * shrinks. So a burst is taken whole, and so are the calls that a pause has held up, and those of a
 * program that keeps a fixed number in flight. After that, calls must be refused anyway, and a long
 * backlog would only make the others late. The limit then moves, round by round, to the number that
 * can be answered with only a short wait. It ends when it refuses nothing.
 *
 * <p>The engine feeds it, and callers' threads ask it. See journal/overload/one-rule.md.
 */
final class Backlog {
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int LEAST = 2;

  /** A backlog's growth is judged in rounds of this length, and a limit is set in shorter ones. */
  private static final long WATCHING_ROUND_NANOS = 200 * Timing.MILLISECOND_NANOS;

  private static final long LIMITING_ROUND_NANOS = 50 * Timing.MILLISECOND_NANOS;
  private static final long NEEDED_NANOS = 1500 * Timing.MILLISECOND_NANOS;

  /** How long its calls wait while there is a limit. */
  private final long allowedNanos;

  private volatile int limit = NO_LIMIT;
  private volatile boolean hasRefused;
  private long neededUntilNanos;

  // The present round: when it began, with how many in flight, and what its answers add up to.
  private long beganNanos;
  private int beganWith;
  private int answers;
  private long waitedSumNanos;
  private long otherSumNanos;
  private long timeoutNanos;

  // For how long the backlog has not shrunk, and for how long it has grown.
  private int roundsStayed;
  private long growsSinceNanos;

  Backlog(long allowedNanos, int inFlight, long nowNanos) {
    this.allowedNanos = allowedNanos;
    growsSinceNanos = nowNanos;
    begin(inFlight, nowNanos);
  }

  int limit() {
    return limit;
  }

  boolean hasLimit() {
    return limit != NO_LIMIT;
  }

  /** Returns whether a call must be refused, and notes it if so. Any thread may ask. */
  boolean refuses(int inFlight) {
    boolean refuses = inFlight >= limit;
    if (refuses) {
      wasReached();
    }
    return refuses;
  }

  /** Hears that the limit is still needed. Any thread may tell. */
  void wasReached() {
    if (!hasRefused) {
      hasRefused = true;
    }
  }

  /** Whether nothing is answered. That is an outage, whose end calls should be able to await. */
  boolean isIdle(long nowNanos) {
    return nowNanos - beganNanos > Tuning.STUCK_STORE_NANOS;
  }

  /**
   * Hears an answer, and returns whether that ends a round.
   *
   * @param waitedNanos the part of its time that fewer calls would have saved
   */
  boolean answered(long tookNanos, long waitedNanos, long itsTimeoutNanos, long nowNanos) {
    answers++;
    waitedSumNanos += waitedNanos;
    otherSumNanos += tookNanos - waitedNanos;
    timeoutNanos = Math.max(timeoutNanos, itsTimeoutNanos);
    long leastNanos = hasLimit() ? LIMITING_ROUND_NANOS : WATCHING_ROUND_NANOS;
    // A slow store answers in batches, and a shorter round would lie within one or between two.
    return nowNanos - beganNanos >= Math.max(leastNanos, tookNanos - waitedNanos);
  }

  /**
   * Ends a round, and returns whether the backlog is still worth watching.
   *
   * @param pressed whether the process is near its limit of calls in flight
   */
  boolean endRound(int inFlight, boolean pressed, long nowNanos) {
    double gapNanos = (double) (nowNanos - beganNanos) / answers;
    long waitedNanos = waitedSumNanos / answers;
    boolean waits = waitedNanos > allowedNanos;
    // By Little's law. The one more evens out the shares of keys and members that share a queue.
    int fitting = (int) Math.max(LEAST, (otherSumNanos / answers + allowedNanos) / gapNanos + 1);
    if (hasRefused || waits) {
      hasRefused = false;
      neededUntilNanos = nowNanos + NEEDED_NANOS;
    }
    if (!hasLimit()) {
      double inTime = timeoutNanos * 2 / 3.0 / gapNanos;
      boolean overloaded = isOverloaded(inFlight, inTime, waitedNanos, pressed, nowNanos);
      if (waits && overloaded) {
        // So many calls that wait would also keep the garbage collector busy.
        limit = pressed ? fitting : lowered((int) Math.min(inFlight, inTime), fitting);
      }
    } else if (nowNanos >= neededUntilNanos) {
      limit = NO_LIMIT;
    } else if (waits) {
      limit = Math.min(limit + 1, lowered(Math.min(limit, inFlight + answers), fitting));
    } else {
      // Answers tell of the queue as it was, so a limit that rose past this would overshoot.
      limit = (int) Math.max(limit, Math.min(fitting, 2L * limit));
    }
    begin(inFlight, nowNanos);
    return waits || hasLimit();
  }

  /**
   * Half of the room that answers make goes to new calls, so an overload that ends costs no more.
   */
  private int lowered(int calls, int fitting) {
    return Math.max(fitting, calls - (answers + 1) / 2);
  }

  private boolean isOverloaded(
      int inFlight, double inTime, long waitedNanos, boolean pressed, long nowNanos) {
    int growth = inFlight - beganWith;
    // One whose oldest calls time out has stopped growing, and is no better for it.
    roundsStayed = growth >= -answers / 16 ? roundsStayed + 1 : 0;
    growsSinceNanos = growth > 0 ? growsSinceNanos : nowNanos;
    boolean lasts = nowNanos - growsSinceNanos > 2 * timeoutNanos && waitedNanos > timeoutNanos / 8;
    return lasts || (pressed && roundsStayed > 0) || (inFlight > inTime && roundsStayed > 1);
  }

  private void begin(int inFlight, long nowNanos) {
    beganNanos = nowNanos;
    beganWith = inFlight;
    answers = 0;
    waitedSumNanos = 0;
    otherSumNanos = 0;
    timeoutNanos = 0;
  }
}
