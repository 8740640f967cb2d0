package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;

/**
 * A follower's side of a {@link LeaderLease}: for a while after it has heard from a leader, it
 * casts no vote, for itself or another. JRaft holds back only pre-votes, whose grants may be of any
 * age.
 */
public final class VotePromise {
  /** Shorter than the silence that starts an election, so that it delays none. */
  static final long NANOS = 500 * Timing.MILLISECOND_NANOS;

  private static final long UNKNOWN_TERM = -1;

  private long leaderTerm = UNKNOWN_TERM;
  private long endNanos;

  /** A replica may have made a promise just before it stopped, so it starts with one. */
  public VotePromise(long nowNanos) {
    this.endNanos = nowNanos + NANOS;
  }

  public void heardLeader(long term, long nowNanos) {
    leaderTerm = term;
    endNanos = nowNanos + NANOS;
  }

  /**
   * Whether a vote may be cast in a term.
   *
   * @param urged the leader of the term before has asked the candidate to stand, and so has given
   *     up its lease
   */
  public boolean allowsVote(long term, boolean urged, long nowNanos) {
    return nowNanos >= endNanos || (urged && term == leaderTerm + 1);
  }
}
