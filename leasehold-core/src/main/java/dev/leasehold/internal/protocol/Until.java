package dev.leasehold.internal.protocol;

/**
 * The end of a right that a member counts on its own two clocks, such as a lease.
 *
 * <p>The monotonic clock stands still in a suspended machine, and the wall clock can be set back.
 * Once the two have advanced by different amounts, neither shows how much time has passed, so the
 * right is taken to have ended.
 */
public record Until(long nanos, long wallMillis) {
  /** The most by which the clocks may differ. Some wall clocks tick only every 16 ms. */
  public static final long DISAGREEMENT_MILLIS = 20;

  /** It has always passed. */
  public static final Until PAST = new Until(0, 0);

  /** Counts from a reading of both clocks. */
  public static Until after(long fromNanos, long fromWallMillis, long lengthNanos) {
    return new Until(
        fromNanos + lengthNanos, fromWallMillis + lengthNanos / Timing.MILLISECOND_NANOS);
  }

  /** Whether it has certainly not come at this reading. */
  public boolean isAhead(long nowNanos, long nowWallMillis) {
    return nowNanos < nanos && nowWallMillis < wallMillis && agreesWith(nowNanos, nowWallMillis);
  }

  /** Whether both clocks put it about equally far from this reading. */
  public boolean agreesWith(long nowNanos, long nowWallMillis) {
    long byWallNanos = (wallMillis - nowWallMillis) * Timing.MILLISECOND_NANOS;
    return Math.abs(byWallNanos - (nanos - nowNanos))
        <= DISAGREEMENT_MILLIS * Timing.MILLISECOND_NANOS;
  }
}
