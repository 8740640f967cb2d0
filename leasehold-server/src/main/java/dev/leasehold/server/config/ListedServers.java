package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What the replicas at some addresses say that they are. A cluster file may be an old or an edited
 * copy, so a command asks before it acts on a line.
 *
 * @param answers the status of each replica that answered
 */
public record ListedServers(Map<Address, ReplicaStatus> answers) {
  /** A JVM that has just started may spend the first round's second on its TLS handshakes. */
  private static final int ROUNDS = 3;

  public static ListedServers ask(ReplicaClient client, Collection<Address> replicas) {
    return ask(client, replicas, List.of());
  }

  static ListedServers ask(
      ReplicaClient client, Collection<Address> replicas, List<Address> outgoing) {
    Map<Address, ReplicaStatus> heard = new LinkedHashMap<>();
    List<Address> missing = new ArrayList<>(replicas);
    for (int round = 0; round < ROUNDS; round++) {
      client.statuses(missing, outgoing).forEach(status -> heard.put(status.replica(), status));
      missing.removeAll(heard.keySet());
    }
    return new ListedServers(heard);
  }

  /** Returns the answers of a group's replicas, and fails if any of them runs another group. */
  public static List<ReplicaStatus> require(ReplicaClient client, Group group) throws IOException {
    List<ReplicaStatus> answers = List.copyOf(ask(client, group.replicas()).answers.values());
    for (ReplicaStatus answer : answers) {
      Optional<String> problem = mismatch(group, answer);
      if (problem.isPresent()) {
        throw new IOException(problem.get() + " Nothing was done");
      }
    }
    return answers;
  }

  /**
   * Returns the sentence for an operator, if a group's leader has other replicas than the listed.
   */
  public static Optional<String> unlisted(Group group, List<ReplicaStatus> answers) {
    return answers.stream()
        .filter(answer -> answer.state() == ReplicaStatus.State.LEADER)
        .filter(leader -> leader.group().equals(group.name()))
        .map(ReplicaStatus::replicas)
        .filter(live -> !Set.copyOf(group.replicas()).equals(Set.copyOf(live)))
        .findFirst()
        .map(
            live ->
                "%s is at %s, and the cluster file lists %s. Use a current file, or finish the %s."
                    .formatted(
                        group.name(),
                        live,
                        group.replicas(),
                        live.size() == group.replicas().size() ? "replace" : "grow"));
  }

  /** Returns the sentence for an operator, if a replica that is listed for a group runs another. */
  public static Optional<String> mismatch(Group group, ReplicaStatus answer) {
    return answer.group().equals(group.name())
        ? Optional.empty()
        : Optional.of(
            "The cluster file lists %s for %s, but it runs %s. Use the servers' own file, or put its lines back."
                .formatted(answer.replica(), group.name(), answer.group()));
  }
}
