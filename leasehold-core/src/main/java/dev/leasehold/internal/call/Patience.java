package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Tuning;

/**
 * How long a queue the calls of a {@link Lane} put up with before fewer of them start.
 *
 * <p>The fewer its calls, the longer they may queue. So lanes and members that share a queue end up
 * with like shares of it, and one whose calls are not the cause of a delay is not cut down to
 * nothing. A lane with less patience has the smaller share.
 */
enum Patience {
  /** Half of the next. */
  LEAST(Tuning.YIELDING_QUEUE_NANOS / 2, Tuning.STANDING_NANOS / 5),
  /** It keeps a queue that it fills so short that other calls hardly notice. */
  YIELDING(Tuning.YIELDING_QUEUE_NANOS, Tuning.STANDING_NANOS / 5),
  USUAL(Tuning.QUEUE_NANOS, Tuning.STANDING_NANOS),
  /** It is not limited by any queue that the others leave. */
  MOST(Tuning.LONGEST_QUEUE_NANOS, 2 * Tuning.STANDING_NANOS);

  /** Any number of calls may queue for this long. */
  final long queueNanos;

  /** For how long a longer queue is taken for a burst or a pause, and limits nothing. */
  final long standingNanos;

  Patience(long queueNanos, long standingNanos) {
    this.queueNanos = queueNanos;
    this.standingNanos = standingNanos;
  }

  double allowedNanos(double calls) {
    return switch (this) {
      case LEAST -> YIELDING.allowedNanos(calls) / 2;
      case YIELDING ->
          Math.min(
              USUAL.allowedNanos(calls), queueNanos + Tuning.LONE_YIELDING_QUEUE_NANOS / calls);
      case USUAL, MOST -> queueNanos + Tuning.LONE_QUEUE_NANOS / Math.sqrt(calls);
    };
  }
}
