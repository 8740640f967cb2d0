package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The time in which a leader knows that no other can be elected, and so may answer reads by itself.
 *
 * <p>A follower that accepts a leader's message keeps a {@link VotePromise} from when it received
 * it. The leader counts the same time, less the margin for clock rates, from when it sent the
 * newest message that a majority has accepted. Any election needs one of that majority, or the
 * leader's own vote or urging, before which it gives up the lease for the rest of its term.
 *
 * <p>The Raft thread keeps this, and any thread may ask {@link #holds}.
 */
public final class LeaderLease {
  private static final long NANOS = Timing.surelyWithin(VotePromise.NANOS);
  private static final long RENEW_NANOS = 20 * Timing.MILLISECOND_NANOS;
  private static final long DISAGREEMENT_MILLIS = 10;
  private static final Sent NEVER = new Sent(0, 0, 0);

  private final Clock clock;
  private final Supplier<List<Address>> otherVoters;
  private final Map<Address, Sent> accepted = new HashMap<>();
  private volatile Sent start = NEVER;
  private long forfeitedTerm;

  /** When a message of a term left, on both clocks. */
  public record Sent(long term, long nanos, long wallMillis) {}

  public LeaderLease(Clock clock, Supplier<List<Address>> otherVoters) {
    this.clock = clock;
    this.otherVoters = otherVoters;
  }

  public Sent sending(long term) {
    return new Sent(term, clock.nanos(), clock.wallMillis());
  }

  public void accepted(Address follower, Sent message) {
    if (message.term <= forfeitedTerm
        || (message.term == start.term && message.nanos < start.nanos + RENEW_NANOS)) {
      return;
    }
    accepted.put(follower, message);
    List<Address> voters = otherVoters.get();
    int needed = (voters.size() + 1) / 2;
    voters.stream()
        .map(voter -> accepted.getOrDefault(voter, NEVER))
        .filter(sent -> sent.term == message.term)
        .sorted(Comparator.comparingLong(Sent::nanos).reversed())
        .skip(Math.max(0, needed - 1))
        .findFirst()
        .ifPresent(oldestOfMajority -> start = oldestOfMajority);
  }

  /** Ends the lease of this term, and of every earlier one, for good. */
  public void forfeit(long term) {
    forfeitedTerm = Math.max(forfeitedTerm, term);
    if (start.term <= term) {
      start = NEVER;
    }
  }

  boolean wasRenewedSince(long nanos) {
    return start.term != 0 && start.nanos >= nanos;
  }

  /**
   * The monotonic clock stands still in a suspended machine, so the lease also ends if the wall
   * clock disagrees with it. Only a step back by just the length of the suspension can hide that.
   */
  public boolean holds(long term) {
    Sent since = start;
    long nanos = clock.nanos() - since.nanos;
    long wallMillis = clock.wallMillis() - since.wallMillis;
    return since.term == term
        && nanos < NANOS
        && wallMillis < NANOS / Timing.MILLISECOND_NANOS
        && Math.abs(wallMillis - nanos / Timing.MILLISECOND_NANOS) <= DISAGREEMENT_MILLIS;
  }
}
