package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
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
 * The change of one replica of one group. A cluster file may be an old copy, or hold a replacement
 * that was never finished, so the group's leader must show that no other replica would change.
 *
 * @param wanted the group as it is to be
 * @param old the address of its replica that goes
 * @param successor that of its replica that comes
 */
record Replacement(ReplicaClient client, Group wanted, Address old, Address successor) {
  private static final Duration POLL = Duration.ofMillis(100);

  /** Takes the addresses of the two servers, as a cluster file lists them. */
  static Replacement of(ReplicaClient client, Group wanted, Address old, Address successor) {
    return new Replacement(client, wanted, wanted.replicaIn(old), wanted.replicaIn(successor));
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
    if (Stream.of(before(), wanted.replicas()).map(Set::copyOf).noneMatch(Set.copyOf(live)::equals)
        && !lagsBehindLeases(live)) {
      throw new IOException(
          "%s is %s, but by this cluster file it would be %s. Use the servers' own file, or first finish the earlier replace by running it again. To call that one off, put its line of the file back"
              .formatted(wanted.name(), live, before()));
    }
    return true;
  }

  /**
   * Whether it is a partition that an earlier replacement of the same place never reached, so that
   * it still has the dead server before that one.
   */
  private boolean lagsBehindLeases(List<Address> live) {
    List<Address> others = live.stream().filter(each -> !wanted.replicas().contains(each)).toList();
    return wanted.kind() == Group.Kind.DIRECTORY
        && live.size() == wanted.replicas().size()
        && !live.contains(successor)
        && others.size() == 1
        && client.statuses(others).isEmpty();
  }

  /** Whether the old server is silent, and some of the others have data, but no majority does. */
  boolean needsRescue() {
    long survivors =
        client.statuses(before()).stream().filter(answer -> !answer.isUnused()).count();
    return client.status(old).isEmpty() && survivors > 0 && survivors <= before().size() / 2;
  }

  /** Has the leader fill the successor and switch to it, and waits until that has caught up. */
  void make(Duration limit) throws IOException {
    // Another replace may be made while this one waits, so each try is checked.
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
    client.awaitCaughtUp(successor, limit);
  }

  private boolean trySwitch() {
    try {
      client.setReplicas(wanted.replicas(), Duration.ZERO);
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  private List<Address> before() {
    return wanted.replicas().stream().map(each -> each.equals(successor) ? old : each).toList();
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
