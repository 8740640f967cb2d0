package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/**
 * How long a question takes that a server answers at once. That is a millisecond, unless either
 * process is short of CPU. It goes by the quicker of the last two, so one pause counts for nothing.
 */
final class RoundTrip {
  private static final long LONGEST_NANOS = Timing.SECOND_NANOS;
  private static final int PATIENCE = 4;

  private long lastNanos;
  private long judgedNanos = Long.MIN_VALUE;
  private long nanos;

  void took(long tookNanos, long nowNanos) {
    // Questions that were out together may have met the same pause.
    if (nowNanos - tookNanos >= judgedNanos) {
      judgedNanos = nowNanos;
      nanos = Math.min(LONGEST_NANOS, lastNanos);
    }
    nanos = Math.min(nanos, tookNanos);
    lastNanos = tookNanos;
  }

  /** Returns how long to wait before asking again. */
  long patienceNanos() {
    return PATIENCE * nanos;
  }
}
