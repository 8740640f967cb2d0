package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/**
 * Limits the requests at a leader whose answers say that they have queued for a second or more.
 * Such answers often come after their callers have left, so nothing above this hears them. The
 * limit goes with the first answer that met no queue, so a pause costs one round trip.
 */
final class Overrun {
  private static final long LONG_QUEUE_NANOS = Timing.SECOND_NANOS;
  private static final long NO_QUEUE_NANOS = 20 * Timing.MILLISECOND_NANOS;
  private static final long REMEMBERED_NANOS = 30 * Timing.SECOND_NANOS;
  private static final int LEAST = 2;

  private double limit = Window.MOST;
  private long cutNanos = Long.MIN_VALUE;
  private long queueNanos;
  private long drainedNanos;
  private long untilNanos = Long.MIN_VALUE;

  int limit() {
    return (int) limit;
  }

  /** Returns the queue that the last answer reported if that was long, and otherwise 0. */
  long queueNanos(long nowNanos) {
    return nowNanos < untilNanos ? queueNanos : 0;
  }

  /** Hears how long a request has queued. Once in a round, the limit is cut to fit that queue. */
  void reported(long queuedNanos, int requestsOut, long nowNanos) {
    if (queuedNanos < LONG_QUEUE_NANOS) {
      untilNanos = Long.MIN_VALUE;
      limit = Math.min(Window.MOST, limit + 1 - (double) queuedNanos / LONG_QUEUE_NANOS);
      answeredWithin(queuedNanos);
      return;
    }
    queueNanos = queuedNanos;
    drainedNanos = nowNanos + queuedNanos;
    untilNanos = nowNanos + REMEMBERED_NANOS + 2 * queuedNanos;
    if (nowNanos - queuedNanos > cutNanos) {
      cutNanos = nowNanos;
      double from = Math.min(limit, Math.max(Window.LEAST, requestsOut));
      limit = Math.max(LEAST, from * LONG_QUEUE_NANOS / (2 * queuedNanos));
    }
  }

  /** Hears of an answer that cannot have queued for longer than this. */
  void answeredWithin(long nanos) {
    if (nanos < NO_QUEUE_NANOS) {
      end();
    }
  }

  /**
   * Hears that no request is out. A queue that has had time to pass then explains no later silence,
   * which may be that of a leader that has failed.
   */
  void idle(long nowNanos) {
    if (nowNanos > drainedNanos) {
      untilNanos = Long.MIN_VALUE;
    }
  }

  void end() {
    limit = Window.MOST;
    untilNanos = Long.MIN_VALUE;
  }
}
