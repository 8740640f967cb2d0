package dev.leasehold.internal.net;

import dev.leasehold.internal.protocol.Timing;

/**
 * How long messages wait for a node's thread. A socket does not say when its bytes came. But they
 * came after the last turn began, and a thread that had to be woken for them got a core no sooner
 * than it does for its timers.
 */
final class TurnDelay {
  private static final int SAMPLES = 8;

  private static final long LATEST_NANOS = 400 * Timing.MILLISECOND_NANOS;

  /** Under the queue that callers allow, so that no one pause passes for a lack of CPU. */
  private static final long LARGEST_STEP_NANOS = 20 * Timing.MILLISECOND_NANOS;

  private long wakesLateNanos;
  private long earlierTurnNanos;
  private long beganNanos = Long.MAX_VALUE;

  /**
   * Hears that a turn begins.
   *
   * @param restedNanos when the last one ended
   * @param dueNanos when the thread had asked to wake
   */
  void turnBegins(long restedNanos, long dueNanos, long nowNanos) {
    if (restedNanos < dueNanos && dueNanos <= nowNanos) {
      long lateNanos = Math.min(nowNanos - dueNanos, LATEST_NANOS);
      wakesLateNanos += Math.min((lateNanos - wakesLateNanos) / SAMPLES, LARGEST_STEP_NANOS);
    }
    // Had anything come during the last turn, the thread would not have slept.
    long lastTurnNanos = restedNanos - Math.min(beganNanos, restedNanos);
    earlierTurnNanos = Math.max(0, lastTurnNanos - (nowNanos - restedNanos));
    beganNanos = nowNanos;
  }

  /** Returns the wait of a message that the present turn handles now. */
  long nanos(long nowNanos) {
    return wakesLateNanos + earlierTurnNanos + nowNanos - Math.min(beganNanos, nowNanos);
  }
}
