package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What {@code replace} or {@code grow} does to one group. A cluster file may be an old copy, or
 * hold a change that was never finished, so the group's leader must show that nothing else would
 * change.
 *
 * @param before the group's replicas until this change
 * @param wanted the group as it is to be
 */
record ReplicaChange(ReplicaClient client, List<Address> before, Group wanted) {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Takes the addresses of the two servers, as a cluster file lists them. */
  static ReplicaChange replacing(
      ReplicaClient client, Group wanted, Address old, Address successor) {
    Address coming = wanted.replicaIn(successor);
    List<Address> before =
        wanted.replicas().stream()
            .map(each -> each.equals(coming) ? wanted.replicaIn(old) : each)
            .toList();
    return new ReplicaChange(client, before, wanted);
  }

  /** Takes the addresses of the new servers, as a cluster file lists them. */
  static ReplicaChange adding(ReplicaClient client, Group wanted, List<Address> servers) {
    List<Address> coming = servers.stream().map(wanted::replicaIn).toList();
    return new ReplicaChange(client, without(wanted.replicas(), coming), wanted);
  }

  /** The registry must know of a server before a shard takes it, or trust-disk could miss it. */
  static void announce(ClusterFile cluster, Group wanted) throws IOException {
    if (wanted.kind() == Group.Kind.SHARD) {
      try (RegistryCalls registry = new RegistryCalls(cluster)) {
        registry.announce(wanted);
      }
    }
  }

  /**
   * Returns whether the group has a leader within this time.
   *
   * @throws IOException if the group is neither as it is to be, nor as it was before this change
   */
  boolean check(Duration patience) throws IOException {
    Optional<ReplicaStatus> leader = client.poll(patience, POLL, this::leader);
    if (leader.isEmpty()) {
      return false;
    }
    List<Address> live = leader.get().replicas();
    if (Stream.of(before, wanted.replicas()).map(Set::copyOf).noneMatch(Set.copyOf(live)::equals)
        && !lagsBehindLeases(live)) {
      throw new IOException(
          "%s is %s, but by this cluster file it would be %s. Use the servers' own file, or first finish the earlier replace or grow by running it again. To call that one off, put its line of the file back"
              .formatted(wanted.name(), live, before));
    }
    return true;
  }

  /**
   * Whether it is a partition that an earlier change never reached, since a server died that this
   * one replaces. It then has yet to grow, or still has the dead server before that one.
   */
  private boolean lagsBehindLeases(List<Address> live) {
    if (wanted.kind() != Group.Kind.DIRECTORY || going().isEmpty()) {
      return false;
    }
    List<Address> others = without(live, wanted.replicas());
    return before.containsAll(live)
        || (live.size() == wanted.replicas().size()
            && !live.containsAll(coming())
            && others.size() == 1
            && client.statuses(others).isEmpty());
  }

  /** Whether the old server is silent, and some of the others have data, but no majority does. */
  boolean needsRescue() {
    long survivors = client.statuses(before).stream().filter(answer -> !answer.isUnused()).count();
    return client.statuses(going()).isEmpty() && survivors > 0 && survivors <= before.size() / 2;
  }

  /**
   * Has the leader fill the new replicas and switch to them, and waits until they have caught up.
   */
  void make(Duration limit) throws IOException {
    // A partition that has yet to grow takes more replicas than the one that is named.
    List<Address> live = leader().map(ReplicaStatus::replicas).orElse(before);
    List<Address> joining = without(wanted.replicas(), without(live, coming()));
    // Another change may be made while this one waits, so each try is checked.
    if (client
        .poll(
            limit, POLL, () -> check(POLL) && trySwitch() ? Optional.of(wanted) : Optional.empty())
        .isEmpty()) {
      throw new IOException(
          "%s did not become %s within %d s%s"
              .formatted(
                  wanted.name(),
                  wanted.replicas(),
                  limit.toSeconds(),
                  client.lastProblem().map(problem -> ". " + problem).orElse("")));
    }
    // Three of six are no majority. But if one of the first three had missed the growth, two old
    // disks and an old cluster file would leave all three believing that they are the whole group.
    for (Address replica : going().isEmpty() ? wanted.replicas() : joining) {
      awaitInformed(replica, limit);
    }
  }

  /** Each try costs the leader its lease for a while, so none is made that must fail. */
  private boolean trySwitch() {
    if (client.statuses(coming()).size() < coming().size()) {
      return false;
    }
    try {
      client.setReplicas(wanted.replicas(), Duration.ZERO);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private void awaitInformed(Address replica, Duration limit) throws IOException {
    if (client.poll(limit, POLL, () -> client.status(replica).filter(this::isInformed)).isEmpty()) {
      throw new IOException(
          "%s did not catch up with %s within %d s. Run this command again"
              .formatted(replica, wanted.name(), limit.toSeconds()));
    }
  }

  private boolean isInformed(ReplicaStatus status) {
    return status.state() != ReplicaStatus.State.CATCHING_UP
        && status.replicas().containsAll(coming());
  }

  private List<Address> going() {
    return without(before, wanted.replicas());
  }

  private List<Address> coming() {
    return without(wanted.replicas(), before);
  }

  private static List<Address> without(List<Address> all, List<Address> some) {
    return all.stream().filter(each -> !some.contains(each)).toList();
  }

  /** Looks also where the listed replicas point, since the file may lack the leader. */
  private Optional<ReplicaStatus> leader() throws IOException {
    List<ReplicaStatus> listed = client.statuses(wanted.replicas());
    for (ReplicaStatus answer : listed) {
      Optional<String> problem = ListedServers.mismatch(wanted, answer);
      if (problem.isPresent()) {
        throw new IOException(problem.get());
      }
    }
    return leaderAmong(listed)
        .or(
            () ->
                leaderAmong(
                    client.statuses(
                        listed.stream()
                            .flatMap(answer -> answer.replicas().stream())
                            .distinct()
                            .toList())));
  }

  private Optional<ReplicaStatus> leaderAmong(List<ReplicaStatus> answers) {
    return answers.stream()
        .filter(answer -> answer.group().equals(wanted.name()))
        .filter(answer -> answer.state() == ReplicaStatus.State.LEADER)
        .max(Comparator.comparingLong(ReplicaStatus::term));
  }
}
