package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One round of a candidate's requests for votes. It decides which grants Raft may count: a vote of
 * a replica that has not caught up, the candidate's own too, counts only if all replicas agree.
 * Then some voter has an intact disk, and the winner's log is at least as new as that one's. A
 * voter says itself whether it {@linkplain RestartRule#countsInFull counts in full} all the same.
 *
 * @param <G> a grant
 */
final class Election<G> {
  /** How long after the round's first request a grant may be counted. */
  static final long OPEN_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private final boolean candidateCaughtUp;
  private final long startNanos;
  private final Set<Address> undecided;
  private final List<G> held = new ArrayList<>();

  Election(Collection<Address> peers, boolean candidateCaughtUp, long nowNanos) {
    this.undecided = new HashSet<>(peers);
    this.candidateCaughtUp = candidateCaughtUp;
    this.startNanos = nowNanos;
  }

  /** Takes a grant, and returns the grants that may be counted because of it. */
  List<G> granted(Address voter, boolean inFull, G grant, long nowNanos) {
    if (nowNanos - startNanos > OPEN_NANOS || !undecided.remove(voter)) {
      return List.of();
    }
    if (undecided.isEmpty()) {
      held.add(grant);
      return held;
    }
    if (candidateCaughtUp && inFull) {
      return List.of(grant);
    }
    held.add(grant);
    return List.of();
  }
}
