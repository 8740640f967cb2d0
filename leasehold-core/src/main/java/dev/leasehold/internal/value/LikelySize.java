package dev.leasehold.internal.value;

/** The size to expect of the next value of some kind. One thread teaches it, and any may ask. */
public final class LikelySize {
  /** Until a value has been seen, so few are fetched at once that the largest would fit. */
  private static final int UNKNOWN_BYTES = 1 << 20;

  private static final long PROBE_GAP_NANOS = 10_000_000;
  private static final int PROBES_AT_ONCE = 4;

  private volatile int likelyBytes = UNKNOWN_BYTES;
  private long probeNanos = Long.MIN_VALUE;
  private boolean sawValue;

  /**
   * Returns whether a call may go uncounted while no value has been seen. A trickle may, so that a
   * slow store holds no call up for a guess. A burst waits for the first answer.
   */
  public boolean admitsProbe(long nowNanos) {
    if (sawValue || probeNanos > nowNanos) {
      return false;
    }
    probeNanos =
        Math.max(probeNanos, nowNanos - PROBES_AT_ONCE * PROBE_GAP_NANOS) + PROBE_GAP_NANOS;
    return true;
  }

  public int bytes() {
    return likelyBytes;
  }

  public boolean hasSeenValue() {
    return sawValue;
  }

  public void saw(Value value) {
    int bytes = value.size();
    int before = likelyBytes;
    int after;
    if (!sawValue) {
      sawValue = value.bytes() != null;
      after = sawValue ? bytes : before / 2;
    } else {
      after = Math.max(bytes, before - before / 16);
    }
    if (after != before) {
      likelyBytes = after;
    }
  }
}
