package dev.leasehold.internal.protocol;

/**
 * How long a request has waited behind others. Whoever keeps a queue adds its part to the answer,
 * so the caller need not guess whether a slow answer means an overload or only a slow disk.
 */
public final class QueueTime {
  /** Less is not reported, so the answers of a cluster in health carry nothing more. */
  private static final long LEAST_NANOS = 8 * Timing.MILLISECOND_NANOS;

  private static final long MOST_MILLIS = 600_000;

  private QueueTime() {}

  /** Returns a time as it is sent. */
  public static int toMillis(long nanos) {
    return nanos < LEAST_NANOS ? 0 : received(nanos / Timing.MILLISECOND_NANOS);
  }

  /** Bounds a number from the wire. */
  public static int received(long millis) {
    return (int) Math.max(0, Math.min(millis, MOST_MILLIS));
  }

  /**
   * Returns how much of a request's wait for its batch was a queue. With none it may still wait for
   * a batch or two before its own, each of which takes about as long.
   */
  public static long ofWait(long waitedNanos, long ownBatchNanos) {
    return Math.max(0, waitedNanos - 2 * ownBatchNanos);
  }
}
