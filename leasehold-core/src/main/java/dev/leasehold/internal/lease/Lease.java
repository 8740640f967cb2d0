package dev.leasehold.internal.lease;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;

/** One member's lease, as that member counts it. Any thread may check it. */
public final class Lease {
  /** A wall clock that has been set back this far from the lease's end could hide a suspension. */
  private static final long SET_BACK_MILLIS = 2 * Timing.LEASE_NANOS / Timing.MILLISECOND_NANOS;

  private final Member member;
  private volatile long untilNanos;
  private volatile long untilWallMillis;
  private volatile boolean ended;

  public Lease(Member member) {
    this.member = member;
  }

  public Member member() {
    return member;
  }

  /**
   * Whether the lease holds at a clock reading taken during the current call. Either clock ends it.
   */
  public boolean holds(long nanos, long wallMillis) {
    long leftMillis = untilWallMillis - wallMillis;
    return nanos < untilNanos && leftMillis > 0 && leftMillis < SET_BACK_MILLIS && !ended;
  }

  /** Returns for how much longer it holds by both clocks, or 0. */
  public long leftNanos(long nanos, long wallMillis) {
    return holds(nanos, wallMillis)
        ? Math.min(untilNanos - nanos, (untilWallMillis - wallMillis) * Timing.MILLISECOND_NANOS)
        : 0;
  }

  /** Counts the lease from the moment at which a renewal that was granted was sent. */
  public void renewed(long sentNanos, long sentWallMillis) {
    long lengthNanos = Timing.surelyWithin(Timing.LEASE_NANOS);
    if (sentNanos + lengthNanos > untilNanos) {
      untilWallMillis = sentWallMillis + lengthNanos / Timing.MILLISECOND_NANOS;
      untilNanos = sentNanos + lengthNanos;
    }
  }

  /** Ends the lease for good. */
  public void end() {
    ended = true;
  }

  public boolean ended() {
    return ended;
  }

  /** Returns the monotonic time at which the lease lapses unless it is renewed. */
  public long untilNanos() {
    return untilNanos;
  }
}
