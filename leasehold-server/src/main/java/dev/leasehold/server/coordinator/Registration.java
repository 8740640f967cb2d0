package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ReplicaStatus;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What the {@link Registry} holds of one shard or partition.
 *
 * @param term a term of the only history that may serve, or 0 while the group is unborn
 * @param replicas the group's, as a leader of that term or trust-disk gave them. An unborn group
 *     has those that add-shard gave, or none if it is to begin where the coordinator lists it
 * @param announced servers that a command was about to make replicas, so that they may be by now
 */
public record Registration(
    GroupId group, Origin origin, long term, List<Address> replicas, List<Address> announced) {
  /** How the group came by its history. */
  public enum Origin {
    /** It has none yet, and has served nobody. Only such a group is ordered to begin. */
    UNBORN,
    /** It was found with a leader: after the order, an upgrade or a rebuild of the coordinator. */
    FOUND,
    /** An operator has given up an earlier history, by trust-disk. */
    TRUSTED
  }

  static Registration unborn(GroupId group, List<Address> replicas) {
    return new Registration(group, Origin.UNBORN, 0, replicas, List.of());
  }

  public boolean isUnborn() {
    return origin == Origin.UNBORN;
  }

  /** Returns every server that may be one of the group's replicas. */
  public List<Address> possibleReplicas() {
    return Stream.concat(replicas.stream(), announced.stream()).toList();
  }

  /**
   * Returns this with more servers that may become replicas. An unborn group is to be just those.
   */
  Registration announcing(List<Address> wanted) {
    return with(
        origin,
        term,
        isUnborn() ? wanted : replicas,
        Stream.concat(possibleReplicas().stream(), wanted.stream()));
  }

  /** Returns this as the group's leader has it, unless that leader is older or says nothing new. */
  Registration ledBy(ReplicaStatus leader) {
    boolean same =
        !isUnborn()
            && position().isOfSameHistoryAs(new LogPosition(leader.term(), 0))
            && Set.copyOf(replicas).equals(Set.copyOf(leader.replicas()));
    return same || leader.term() < term
        ? this
        : with(
            isUnborn() ? Origin.FOUND : origin,
            leader.term(),
            leader.replicas(),
            announced.stream());
  }

  private Registration with(
      Origin newOrigin, long newTerm, List<Address> newReplicas, Stream<Address> possible) {
    List<Address> others = possible.distinct().filter(each -> !newReplicas.contains(each)).toList();
    return new Registration(group, newOrigin, newTerm, newReplicas, others);
  }

  /** Returns a position that no earlier history reaches. */
  LogPosition position() {
    return new LogPosition(term, 0);
  }

  /** Returns the mark by which a call names the history. A leader of another one halts. */
  LogMark mark() {
    return new LogMark(term, 0, 0);
  }
}
