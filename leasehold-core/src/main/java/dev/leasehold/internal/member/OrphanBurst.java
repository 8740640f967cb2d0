package dev.leasehold.internal.member;

/**
 * Knows whether the keys of lost members are arriving in bulk. Such a burst is no overload: it has
 * an end, and each call that is turned away comes back. See journal/ownership/orphan-burst.md.
 */
public final class OrphanBurst {
  /** So many orphans within {@link Tuning#STANDING_NANOS} are a burst. */
  private static final int LEAST_KEYS = 32;

  private int keys;
  private long countedUntilNanos = Long.MIN_VALUE;
  private long untilNanos = Long.MIN_VALUE;
  private long backedUpUntilNanos = Long.MIN_VALUE;

  /** Hears of a key whose owner is silent, or has just lost its lease. */
  public void met(long nowNanos) {
    if (nowNanos >= countedUntilNanos) {
      countedUntilNanos = nowNanos + Tuning.STANDING_NANOS;
      keys = 0;
    }
    if (++keys >= LEAST_KEYS) {
      untilNanos = nowNanos + Tuning.ORPHAN_BURST_NANOS;
    }
  }

  /** Hears that writes to cold keys wait in line. */
  public void writesWait(long nowNanos) {
    backedUpUntilNanos = nowNanos + Tuning.ORPHAN_BURST_NANOS;
  }

  /** Whether more writes to cold keys have lately come than could start. */
  public boolean isBackedUp(long nowNanos) {
    return nowNanos < backedUpUntilNanos;
  }

  public boolean isOn(long nowNanos) {
    return nowNanos < untilNanos;
  }
}
