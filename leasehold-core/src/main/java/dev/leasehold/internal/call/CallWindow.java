package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;

/**
 * How many calls of one {@link Lane} may be under way. There is no limit until nearly every answer
 * has said for a while that it queued for long. From then on each answer moves the limit towards
 * the number at which the queue would be as long as is allowed. An answer that was only slow moves
 * nothing, so a slow disk or a distant store holds up no call.
 */
final class CallWindow {
  /** What a call that has timed out is known to have waited for. */
  enum Cause {
    /** An engine that is short of CPU. */
    QUEUE,
    /** The store, which has not said why. A user's own never does. */
    STORE,
    /** Something that fewer calls would not hasten, such as one key. */
    OTHER
  }

  /** Stands for the batch of a call that takes no room. */
  static final long NO_BATCH = Long.MIN_VALUE;

  /** A thousand members have a thousand times this under way, however full their machine is. */
  private static final int LEAST = 2;

  private static final int LEAST_WITHOUT_A_KNOWN_QUEUE = 256;

  /** A few calls are quick by luck in any queue. One of them outweighs only so many slow ones. */
  private static final int WEIGHT_OF_QUICK = 4;

  private static final int MOST_CROWDING = 8 * WEIGHT_OF_QUICK;
  private static final double OPEN = Double.POSITIVE_INFINITY;

  private Patience patience;
  private long extraNanos;
  private double limit = OPEN;

  // The calls under way are counted in two batches. Those of earlier ones take no room.
  private long batch;
  private long batchNanos;
  private int young;
  private int old;

  /** When a call last started, and how many were under way with it. */
  private long startedNanos;

  private int startedAmong = 1;

  /** How far the calls that met a long queue outweigh those that did not, and since when. */
  private int crowding;

  private long crowdedSinceNanos;

  /** Until when the limit stays, since it has held a call back or has been lowered. */
  private long neededUntilNanos = Long.MIN_VALUE;

  private long clearUntilNanos = Long.MIN_VALUE;
  private long queuedUntilNanos = Long.MIN_VALUE;

  CallWindow(Patience patience) {
    this.patience = patience;
  }

  /** Sets how long a queue is allowed: what that patience allows, and so much more. */
  void putUpWith(Patience given, long moreNanos) {
    extraNanos = moreNanos;
    patience = given;
  }

  /** Whether an answer has lately met no queue. Calls that wait then wait for something else. */
  boolean isClear(long nowNanos) {
    return nowNanos < clearUntilNanos;
  }

  boolean isOpen() {
    return limit == OPEN;
  }

  boolean isFull() {
    return underWay() + 1 > limit;
  }

  int underWay() {
    return young + old;
  }

  /** Sets a limit at once. It goes again soon, unless it is needed. */
  void limitTo(int calls, long nowNanos) {
    limit = Math.max(LEAST, calls);
    keep(nowNanos);
  }

  /** Hears that the limit is still needed. */
  void keep(long nowNanos) {
    neededUntilNanos = nowNanos + Tuning.STANDING_NANOS;
  }

  /** Returns how many of the calls under way are within the limit. */
  int withinLimit() {
    return (int) Math.min(limit, underWay());
  }

  /** Returns whether another call may start, and notes it if not. */
  boolean admits(long nowNanos) {
    if (!isFull() || nowNanos >= nextTrialNanos()) {
      return true;
    }
    keep(nowNanos);
    return false;
  }

  /** Returns when one more call starts anyway, since those under way may be stuck on their keys. */
  private long nextTrialNanos() {
    return startedNanos + Tuning.STANDING_NANOS;
  }

  /** Counts a call, and returns its batch. */
  long take(long nowNanos) {
    young++;
    startedNanos = nowNanos;
    startedAmong = underWay();
    return batch;
  }

  /** Stops counting a call, and returns whether it still took room. */
  boolean giveBack(long itsBatch) {
    if (itsBatch == batch) {
      young--;
    } else if (itsBatch == batch - 1) {
      old--;
    } else {
      return false;
    }
    return true;
  }

  /** Hears the answer to a call that had started as the last of {@code among}. */
  void answered(int among, long tookNanos, long queuedNanos, long timeoutNanos, long nowNanos) {
    if (nowNanos - tookNanos - batchNanos >= Tuning.STANDING_NANOS / 2) {
      // Calls that a far later one has passed wait for an owner or a key, and not in this queue.
      batch++;
      batchNanos = nowNanos;
      old = young;
      young = 0;
    }
    if (queuedNanos <= patience.queueNanos) {
      clearUntilNanos = nowNanos + Tuning.STANDING_NANOS;
      if (isOpen()) {
        move(0, nowNanos);
        return;
      }
    } else {
      queuedUntilNanos = nowNanos + Tuning.STANDING_NANOS + tookNanos;
    }
    double allowedNanos = patience.allowedNanos(Math.min(limit, startedAmong)) + extraNanos;
    if (queuedNanos > allowedNanos) {
      // An answer tells of the queue as it was, which a narrower window may have mended since.
      double excess = (queuedNanos - allowedNanos) / tookNanos;
      narrow(excess, Math.max(LEAST, among * (1 - excess)), nowNanos);
      return;
    }
    double spare = 1 - queuedNanos / allowedNanos;
    // Squared, it doubles the limit with each round of answers only while there is no queue at all.
    double step = spare * spare;
    if (limit > LEAST_WITHOUT_A_KNOWN_QUEUE) {
      // This keeps a queue that nobody reports to half of the timeout.
      double timeLeft = 1 - 2.0 * tookNanos / timeoutNanos;
      step = Math.min(step, timeLeft * Math.abs(timeLeft));
    }
    move(step, nowNanos);
  }

  void timedOut(Cause cause, long nowNanos) {
    if (nowNanos < queuedUntilNanos && !isClear(nowNanos)) {
      // Other calls' answers say how long the queue is, and a timeout only hints at it.
      return;
    }
    switch (cause == Cause.QUEUE && isClear(nowNanos) ? Cause.OTHER : cause) {
      case QUEUE -> narrow(1, LEAST, nowNanos);
      case STORE -> narrow(1, LEAST_WITHOUT_A_KNOWN_QUEUE, nowNanos);
      case OTHER -> move(1, nowNanos);
    }
  }

  private void narrow(double step, double least, long nowNanos) {
    if (crowding == 0) {
      crowdedSinceNanos = nowNanos;
    }
    crowding = Math.min(MOST_CROWDING, crowding + 1);
    keep(nowNanos);
    boolean stands = nowNanos - crowdedSinceNanos >= patience.standingNanos;
    double from = stands ? Math.min(limit, Math.min(startedAmong + 1, 2 * least)) : limit;
    limit = Math.min(limit, Math.max(least, from - step));
  }

  private void move(double step, long nowNanos) {
    crowding = Math.max(0, crowding - WEIGHT_OF_QUICK);
    limit = nowNanos < neededUntilNanos ? limit + step : OPEN;
  }
}
