package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.protocol.Until;

/** One member's lease, as that member counts it. Any thread may check it. */
public final class Lease {
  private final Member member;
  private final Runnable renewEarly;
  private final ClusterLevel clusterLevel;
  private final Roster roster = new Roster();
  private final RenewalTimes renewalTimes = new RenewalTimes();
  private volatile Until until = Until.PAST;
  private volatile boolean renewsEarly;
  private volatile boolean ended;
  private volatile boolean allowsTimers;
  private volatile boolean mayFollowRepair;
  private volatile long retentionMillis;

  /** {@code renewEarly} runs, on any thread, when the clocks are found to disagree about it. */
  public Lease(Member member, ClusterLevel clusterLevel, Runnable renewEarly) {
    this.member = member;
    this.clusterLevel = clusterLevel;
    this.renewEarly = renewEarly;
  }

  public Member member() {
    return member;
  }

  public ClusterLevel clusterLevel() {
    return clusterLevel;
  }

  public RenewalTimes renewalTimes() {
    return renewalTimes;
  }

  /** Returns what the coordinator has said of the other members during this lease. */
  public Roster roster() {
    return roster;
  }

  /** Whether the lease holds at a clock reading taken during the current call. */
  public boolean holds(long nanos, long wallMillis) {
    return until.isAhead(nanos, wallMillis) && !ended;
  }

  /**
   * Returns for how much longer it holds by both clocks, or 0. If they disagree, it asks for a
   * renewal, so that a step of the wall clock holds reads up for only a round trip.
   */
  public long leftNanos(Clock clock) {
    Until end = until;
    long nanos = clock.nanos();
    long wallMillis = clock.wallMillis();
    if (!end.agreesWith(nanos, wallMillis) && !renewsEarly) {
      renewsEarly = true;
      renewEarly.run();
    }
    return end.isAhead(nanos, wallMillis) && !ended
        ? Math.min(end.nanos() - nanos, (end.wallMillis() - wallMillis) * Timing.MILLISECOND_NANOS)
        : 0;
  }

  /** Counts the lease from the moment at which a renewal that was granted was sent. */
  public void renewed(long sentNanos, long sentWallMillis) {
    Until next = Until.after(sentNanos, sentWallMillis, Timing.surelyWithin(Timing.LEASE_NANOS));
    if (next.nanos() > until.nanos()) {
      until = next;
      renewsEarly = false;
    }
  }

  /** Whether the coordinator has said that the cluster has timers. */
  public boolean allowsTimers() {
    return allowsTimers;
  }

  public void allowTimers() {
    allowsTimers = true;
  }

  /** Whether trust-disk may ever have run, so that a shard may have gone back to an old disk. */
  public boolean mayFollowRepair() {
    return mayFollowRepair;
  }

  void noteRepair() {
    mayFollowRepair = true;
  }

  /** Returns how long receipts are kept, if a renewal has told that. */
  public long retentionMillisOr(long untold) {
    long told = retentionMillis;
    return told == 0 ? untold : told;
  }

  void retainFor(long millis) {
    retentionMillis = millis;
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
    return until.nanos();
  }
}
