package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/**
 * How long answers usually take. It goes by the quicker of the last two rounds, so one pause counts
 * for nothing.
 */
public final class RoundTrip {
  private static final long LONGEST_NANOS = Timing.SECOND_NANOS;
  private static final int PATIENCE = 4;

  private long lastNanos;
  private long judgedNanos = Long.MIN_VALUE;
  private long nanos;

  /** Hears of an answer. */
  public void took(long tookNanos, long nowNanos) {
    // Questions that were out together may have met the same pause.
    if (nowNanos - tookNanos >= judgedNanos) {
      judgedNanos = nowNanos;
      nanos = Math.min(LONGEST_NANOS, lastNanos);
    }
    nanos = Math.min(nanos, tookNanos);
    lastNanos = tookNanos;
  }

  long nanos() {
    return nanos;
  }

  /** Returns after how long an answer is overdue. */
  public long patienceNanos() {
    return PATIENCE * nanos;
  }
}
