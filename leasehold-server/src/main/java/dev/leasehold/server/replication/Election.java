package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One round of a candidate's requests for votes. It holds the grants back from Raft until the
 * voters are sure to include one that remembers every committed entry and every earlier vote. Raft
 * then still needs its own majority.
 *
 * <p>That is sure once the voters that {@linkplain RestartRule#countsInFull count in full} meet
 * every majority: two of three, or three of five or six. So in a group of six the fourth vote may
 * come from a replica that has just restarted. It is also sure once all replicas agree, since only
 * a minority of the disks may be bad. While the replicas change, it must hold for both lists.
 *
 * @param <G> a grant
 */
final class Election<G> {
  /** How long after the round's first request a grant may be counted. */
  static final long OPEN_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private final List<List<Address>> lists;
  private final boolean needsAll;
  private final long startNanos;
  private final Set<Address> voters = new HashSet<>();
  private final Set<Address> votersInFull = new HashSet<>();
  private final List<G> held = new ArrayList<>();

  private Election(List<List<Address>> lists, boolean needsAll, long nowNanos) {
    this.lists = lists;
    this.needsAll = needsAll;
    this.startNanos = nowNanos;
  }

  /** Begins a round among a group's {@link ReplicaLists}, with the candidate's own vote. */
  static <G> Election<G> among(
      List<List<Address>> lists, Address candidate, boolean caughtUp, long nowNanos) {
    Election<G> election = new Election<>(lists, false, nowNanos);
    election.count(candidate, caughtUp);
    return election;
  }

  /** Begins a round that needs each of these replicas, and ignores all others. */
  static <G> Election<G> unanimous(Address candidate, List<Address> replicas, long nowNanos) {
    Election<G> election = new Election<>(List.of(replicas), true, nowNanos);
    election.count(candidate, false);
    return election;
  }

  boolean isOpen(long nowNanos) {
    return nowNanos - startNanos <= OPEN_NANOS;
  }

  /** Takes a grant, and returns the grants that may be counted because of it. */
  List<G> granted(Address voter, boolean inFull, G grant, long nowNanos) {
    if (!isOpen(nowNanos)
        || voters.contains(voter)
        || lists.stream().noneMatch(list -> list.contains(voter))) {
      return List.of();
    }
    count(voter, inFull);
    held.add(grant);
    if (!lists.stream().allMatch(this::hasVoterThatRemembers)) {
      return List.of();
    }
    List<G> released = List.copyOf(held);
    held.clear();
    return released;
  }

  private void count(Address voter, boolean inFull) {
    voters.add(voter);
    if (inFull) {
      votersInFull.add(voter);
    }
  }

  private boolean hasVoterThatRemembers(List<Address> replicas) {
    long inFull = replicas.stream().filter(votersInFull::contains).count();
    return voters.containsAll(replicas)
        || (!needsAll && inFull >= Quorums.meetingEveryMajority(replicas.size()));
  }
}
