package dev.leasehold.internal.placement;

import dev.leasehold.internal.lease.RenewalTimes;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import java.util.function.ToLongFunction;

/**
 * How long this member would keep the callers of a key waiting, in grades of 10 ms. It is how late
 * its engine's timers have run in the last second or so, plus its link's round trip, and more while
 * its JVM is new. Only a member that serves a busy key starts to sample its timers, so the others
 * are not woken for them.
 */
final class Slowness extends Timer {
  private static final long GRADE_NANOS = 10 * Timing.MILLISECOND_NANOS;

  /** So that one pause, however long, makes no member slow. */
  private static final long LATEST_NANOS = 12 * GRADE_NANOS;

  private static final int SAMPLES = 8;
  private static final long GAP_STRIDE_NANOS = 61_803_399;

  /** A JVM has compiled most of a call's path after this many calls. */
  private static final int WARM_CALLS = 2000;

  private static final int COLD_GRADES = 5;

  /** The coordinator confirms renewals in rounds, so one may take this long on any link. */
  private static final long USUAL_RENEWAL_NANOS = 3 * GRADE_NANOS;

  private static final int MOST_LINK_GRADES = 60;

  private final Context context;
  private int calls;
  private long sampleNanos;
  private long extraGapNanos;
  private long lateNanos;

  Slowness(Context context) {
    this.context = context;
  }

  /** Counts a call that this member makes or serves. */
  void called() {
    calls = Math.min(WARM_CALLS, calls + 1);
  }

  /** Takes a sample soon, and more until they show the member to be quick. */
  void watch(long nowNanos) {
    if (!isSet()) {
      // A fixed gap would keep step with a quota of CPU, and always end while this process runs.
      extraGapNanos = (extraGapNanos + GAP_STRIDE_NANOS) % Tuning.SLOWNESS_SAMPLE_NANOS;
      sampleNanos = nowNanos + Tuning.SLOWNESS_SAMPLE_NANOS / 2 + extraGapNanos;
      context.timers.set(this, sampleNanos);
    }
  }

  @Override
  protected void due(long nowNanos) {
    lateNanos += (Math.min(nowNanos - sampleNanos, LATEST_NANOS) - lateNanos) / SAMPLES;
    if (lateNanos >= GRADE_NANOS) {
      watch(nowNanos);
    }
  }

  int grade() {
    return gradeWith(RenewalTimes::medianNanos);
  }

  /**
   * Returns the grade for which it would give keys away. When the coordinator turns slow or quick
   * for all members, this rises later and falls sooner than the others' {@link #grade}.
   */
  int lastingGrade() {
    return gradeWith(RenewalTimes::leastNanos);
  }

  private int gradeWith(ToLongFunction<RenewalTimes> roundTrip) {
    long linkNanos =
        context.joined() ? roundTrip.applyAsLong(context.incarnation().lease().renewalTimes()) : 0;
    long link =
        Math.min(Math.max(0, linkNanos - USUAL_RENEWAL_NANOS) / GRADE_NANOS, MOST_LINK_GRADES);
    // With a sharp step, the first member to pass it would get the busy keys of all the others.
    int cold = Math.min(COLD_GRADES, 2 * COLD_GRADES * (WARM_CALLS - calls) / WARM_CALLS);
    return (int) (lateNanos / GRADE_NANOS + link) + cold;
  }
}
