package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;

/**
 * How many of this process's writes may be in flight on one key whose writes have queued.
 *
 * <p>There is no limit while the backlog shrinks or stays as it is, so a burst is taken whole, and
 * so are the calls of a program that keeps a fixed number in flight. The limit begins once the
 * backlog keeps growing and is a danger to the timeout. It is then set, round by round, to the
 * number that the key can answer with only a short queue. It ends when it refuses nothing.
 *
 * <p>The engine feeds it, and callers' threads ask it.
 */
final class KeyLimit {
  private static final int NONE = Integer.MAX_VALUE;
  private static final int LEAST = 2;

  /** A backlog's growth is judged in rounds of this length, and a limit is set in shorter ones. */
  private static final long WATCHING_ROUND_NANOS = 200 * Timing.MILLISECOND_NANOS;

  private static final long LIMITING_ROUND_NANOS = 50 * Timing.MILLISECOND_NANOS;
  private static final long NEEDED_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private volatile int limit = NONE;
  private volatile boolean hasRefused;
  private long neededUntilNanos;

  // The present round: when it began, with how many in flight, and what its answers add up to.
  private long beganNanos;
  private int beganWith;
  private int answers;
  private long queuedSumNanos;
  private long otherSumNanos;

  private boolean grewBefore;

  KeyLimit(int inFlight, long nowNanos) {
    begin(inFlight, nowNanos);
  }

  boolean isInForce() {
    return limit != NONE;
  }

  /** Returns whether a write must be refused, and notes it if so. Any thread may ask. */
  boolean refuses(int inFlight) {
    if (inFlight < limit) {
      return false;
    } else if (!hasRefused) {
      hasRefused = true;
    }
    return true;
  }

  /** Whether no round has ended since that time. */
  boolean isIdleSince(long nanos) {
    return beganNanos < nanos;
  }

  /**
   * Hears an answer, and returns whether that ends a round.
   *
   * @param queuedNanos the part of its time that fewer calls would have saved
   */
  boolean answered(long tookNanos, long queuedNanos, long nowNanos) {
    answers++;
    queuedSumNanos += queuedNanos;
    otherSumNanos += tookNanos - queuedNanos;
    long leastNanos = isInForce() ? LIMITING_ROUND_NANOS : WATCHING_ROUND_NANOS;
    // A slow store answers in batches, and a shorter round would lie within one or between two.
    return nowNanos - beganNanos >= Math.max(leastNanos, tookNanos - queuedNanos);
  }

  /**
   * Ends a round, and returns whether the key is still worth watching.
   *
   * @param pressed whether the process is near its limit of calls in flight
   */
  boolean endRound(int inFlight, long timeoutNanos, boolean pressed, long nowNanos) {
    long allowedNanos = Tuning.KEY_QUEUE_NANOS;
    double gapNanos = (double) (nowNanos - beganNanos) / answers;
    long otherNanos = otherSumNanos / answers;
    long queuedNanos = queuedSumNanos / answers;
    boolean queues = queuedNanos > allowedNanos;
    // By Little's law. The one more evens out the shares of keys and members that share a queue.
    int fitting = (int) Math.max(LEAST, (otherNanos + allowedNanos) / gapNanos + 1);
    if (hasRefused || queues) {
      hasRefused = false;
      neededUntilNanos = nowNanos + NEEDED_NANOS;
    }
    if (!isInForce()) {
      boolean endangered =
          isEndangered(inFlight, queuedNanos, queuedNanos + otherNanos, timeoutNanos);
      limit = queues && (pressed || endangered) ? fitting : NONE;
    } else if (nowNanos >= neededUntilNanos) {
      limit = NONE;
    } else if (queues) {
      limit = Math.min(limit + 1, Math.max(fitting, limit / 2));
    } else {
      // Answers tell of the queue as it was, so a limit that rose past this would overshoot.
      limit = (int) Math.max(limit, Math.min(fitting, 2L * limit));
    }
    begin(inFlight, nowNanos);
    return queues || isInForce();
  }

  private boolean isEndangered(int inFlight, long queuedNanos, long tookNanos, long timeoutNanos) {
    boolean grew = inFlight - beganWith > answers / 16;
    boolean keepsGrowing = grew && grewBefore;
    grewBefore = grew;
    // A backlog whose oldest writes time out has stopped growing, and is no better for it.
    boolean stays = inFlight > beganWith - beganWith / 8;
    return (keepsGrowing && queuedNanos > timeoutNanos / 8)
        || (stays && tookNanos > timeoutNanos * 2 / 5);
  }

  private void begin(int inFlight, long nowNanos) {
    beganNanos = nowNanos;
    beganWith = inFlight;
    answers = 0;
    queuedSumNanos = 0;
    otherSumNanos = 0;
  }
}
