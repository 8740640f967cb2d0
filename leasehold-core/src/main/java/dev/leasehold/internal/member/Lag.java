package dev.leasehold.internal.member;

/** Tells from how late its timers run whether an engine is short of CPU. One pause is not that. */
public final class Lag {
  private static final int MEMORY = 8;

  private long usualNanos;

  /** Notes that the engine has come to a timer this much after its time. */
  public void ranLate(long nanos) {
    usualNanos += (Math.min(nanos, 4 * Tuning.STARVED_NANOS) - usualNanos) / MEMORY;
  }

  public boolean isStarved() {
    return usualNanos > Tuning.STARVED_NANOS;
  }
}
