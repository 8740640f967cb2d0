package dev.leasehold.internal.protocol;

/** The times that members and servers must agree on. */
public final class Timing {
  public static final long MILLISECOND_NANOS = 1_000_000;
  public static final long SECOND_NANOS = 1000 * MILLISECOND_NANOS;

  /**
   * How long the coordinator counts a lease, from when it received the renewal. It is a second
   * shorter than a call's usual timeout, so a write that waits for a dead owner still succeeds.
   */
  public static final long LEASE_NANOS = 2000 * MILLISECOND_NANOS;

  /**
   * The least time between a coordinator's end and its successor's first grant. It outlasts a
   * lease, and what the earlier one has said may be relied on for this long.
   */
  public static final long REBUILD_GAP_NANOS = 3000 * MILLISECOND_NANOS;

  /** The most, in percent, by which two machines' clock rates may differ. */
  public static final int CLOCK_RATE_MARGIN_PERCENT = 2;

  /** How long an owner shows a key's old value after it first sent a commit for it. */
  public static final int SHOW_OLD_VALUE_MILLIS = 50;

  /** The longest lease on a read copy, and so the most that a dead reader costs a writer. */
  public static final long COPY_LEASE_NANOS = 200 * MILLISECOND_NANOS;

  /** For how long a lender promises that nobody will claim its key. */
  public static final long LOAN_PROMISE_NANOS = 100 * MILLISECOND_NANOS;

  private Timing() {}

  /** Returns a time on this clock within which {@code nanos} cannot have passed on any other. */
  public static long surelyWithin(long nanos) {
    return nanos - nanos * CLOCK_RATE_MARGIN_PERCENT / 100;
  }

  /** Returns a time on this clock after which {@code nanos} have passed on every other. */
  public static long surelyAfter(long nanos) {
    return nanos + nanos * (CLOCK_RATE_MARGIN_PERCENT + 1) / 100;
  }
}
