package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * A server that {@code replace} has taken out of the cluster file, but not yet out of its group.
 * The group may need it once more, to elect the leader that finishes the replacement.
 */
public final class OutgoingServer {
  private OutgoingServer() {}

  /** Returns the file with that edit undone, if this is such a server. */
  public static ClusterFile fileFor(Address server, ClusterFile cluster) {
    if (cluster.servers().contains(server) || cluster.gateways().contains(server)) {
      return cluster;
    }
    return successorOf(server, cluster)
        .map(successor -> cluster.replacing(successor, server))
        .orElse(cluster);
  }

  /**
   * Returns the map of the partitions, if {@link #fileFor} has put a coordinator back. The lease
   * group is the first to drop such a server, which then cannot learn the map from its log.
   */
  public static Optional<RangeMap> partitionsFor(ClusterFile own, ClusterFile listed) {
    return own.coordinators().equals(listed.coordinators())
        ? Optional.empty()
        : LiveGroups.map(listed, Tier.PARTITIONS);
  }

  /**
   * Asks the listed servers whether a group still has an unlisted one in the place of one of them.
   */
  private static Optional<Address> successorOf(Address server, ClusterFile cluster) {
    List<Group> groups = LiveGroups.ask(cluster).all();
    Collection<ReplicaStatus> answers;
    try (ReplicaClient client = cluster.client()) {
      List<Address> replicas = groups.stream().flatMap(group -> group.replicas().stream()).toList();
      List<Address> own = groups.stream().map(group -> group.replicaIn(server)).distinct().toList();
      answers = ListedServers.ask(client, replicas, own).answers().values();
    }
    for (Group group : groups) {
      List<ReplicaStatus> known =
          answers.stream()
              .filter(answer -> answer.group().equals(group.name()) && !answer.isUnused())
              .toList();
      List<Address> successors =
          (group.kind() == Group.Kind.SHARD ? group.replicas() : cluster.coordinators())
              .stream().filter(listed -> !allHave(known, group.replicaIn(listed))).toList();
      if (successors.size() == 1 && !isDropped(known, group.replicaIn(server))) {
        return Optional.of(successors.get(0));
      }
    }
    return Optional.empty();
  }

  private static boolean allHave(List<ReplicaStatus> answers, Address replica) {
    return answers.stream().allMatch(answer -> answer.replicas().contains(replica));
  }

  /** A leader's word outweighs that of a replica which has missed the change. */
  private static boolean isDropped(List<ReplicaStatus> answers, Address replica) {
    List<ReplicaStatus> without =
        answers.stream().filter(answer -> !answer.replicas().contains(replica)).toList();
    return without.size() == answers.size()
        || without.stream().anyMatch(answer -> answer.state() == ReplicaStatus.State.LEADER);
  }
}
