package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.coordinator.Registration;
import dev.leasehold.server.inspect.LostData;
import dev.leasehold.server.inspect.MapCheck;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ReplicaStatus.State;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What {@code trust-disk} does for a shard. No replica can show that its disk is whole, so every
 * order is taken for a loss: no member may run, and the group begins a new history, which never
 * overwrites the folder of a replica that was absent. The coordinator's registry says who the
 * replicas are, and is told of the new history before they are.
 */
final class LossOrder {
  /** Longer than an election, and than a leader goes on without a majority. */
  private static final Duration SETTLING = Duration.ofSeconds(5);

  /** An empty replica must be filled before the group can commit anything. */
  private static final Duration LIMIT = Duration.ofHours(1);

  private static final Duration POLL = Duration.ofMillis(100);

  private final Inspection inspection;
  private final ReplicaClient client;
  private final RegistryCalls registry;
  private final Group group;
  private final Address named;
  private final List<Address> gone;
  private final boolean asListed;
  private final PrintWriter out;

  /** What the command must find out from others than the shard's replicas and the registry. */
  interface Inspection {
    void requireNoMembers(Group shard) throws IOException;

    boolean hasMissedMove(Group shard) throws IOException;

    static Inspection of(ClusterFile cluster) {
      return new Inspection() {
        @Override
        public void requireNoMembers(Group shard) throws IOException {
          LostData.requireNoMembers(cluster, shard);
        }

        @Override
        public boolean hasMissedMove(Group shard) throws IOException {
          return MapCheck.isOutdated(cluster, shard);
        }
      };
    }
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  LossOrder(
      ClusterFile cluster,
      ReplicaClient client,
      RegistryCalls registry,
      Inspection inspection,
      Address server,
      List<Address> gone,
      boolean asListed,
      PrintWriter out) {
    this.inspection = inspection;
    this.client = client;
    this.registry = registry;
    this.group = cluster.groupsOf(server).get(0);
    this.named = server;
    this.gone = gone;
    this.asListed = asListed;
    this.out = out;
  }

  /**
   * Says what may be lost and, if that is accepted, returns only once the group serves.
   *
   * @return whether the group needs an order
   */
  boolean give(boolean accepted) throws IOException {
    List<ReplicaStatus> answers = settledAnswers();
    boolean led = isLed(answers);
    if (led && !isOutdated()) {
      say("%s has a leader, and needs no override.".formatted(group.name()));
      return false;
    }
    Optional<Registration> registered = registry.find(group);
    List<Address> dropped = dropped(answers, registered);
    requireAbleToGoOn(answers);
    requireGone(dropped);

    requireRecord(registered);
    say(
        "%s: %s. Stop every member first. A lost transaction that spanned shards keeps its part on the others."
            .formatted(group.name(), led ? missedMove() : loss(answers)));
    if (!dropped.isEmpty()) {
      say("%s will be dropped from it, and must never run again.".formatted(dropped));
    }
    if (!accepted) {
      return true;
    }
    inspection.requireNoMembers(group);
    // Nothing that waits may come between this look and the entry in the registry.
    List<ReplicaStatus> now = settledAnswers();
    long term = client.nextHistory(registered.map(Registration::term).orElse(0L), now);
    if (isLed(now) != led
        || !absent(now).equals(absent(answers))
        || !registry.trust(group, registered, term)) {
      say("%s has changed meanwhile.".formatted(group.name()));
      return give(true);
    }
    client.beginHistory(term, group.replicas(), addresses(now));
    say("Waiting for %s to serve. If this lasts, see its servers' logs.".formatted(group.name()));
    if (!await(LIMIT, () -> serves(addresses(now)))) {
      throw new IOException(group.name() + " still does not serve. See its servers' logs");
    }
    if (!absent(now).isEmpty()) {
      say(
          "The group goes on without %s, and refuses their folders. Keep each elsewhere, since it may hold lost writes, and start its server empty."
              .formatted(absent(now)));
    }
    return true;
  }

  /**
   * A group whose leader has just gone, or has just lost its majority, is given time to show it.
   */
  private List<ReplicaStatus> settledAnswers() throws IOException {
    await(
        SETTLING,
        () -> {
          List<ReplicaStatus> answers = answers();
          return isLed(answers) == isMajority(answers.stream().filter(LossOrder::votes).count());
        });
    List<ReplicaStatus> answers = answers();
    if (!addresses(answers).contains(named)) {
      throw new IOException(named + " does not answer");
    }
    // An order that reached only some has begun a history with no entry, which can be passed over.
    if (LostData.hasTwoHistories(answers)
        && LostData.hasTwoHistories(client.lastEntries(addresses(answers)))) {
      throw new IOException(
          "The replicas of %s hold different histories, which no override can join. Move away the folders of the one that you give up, and start those servers empty"
              .formatted(group.name()));
    }
    return answers;
  }

  /** Returns the replicas that the file lacks. The group will be as the file lists it. */
  private List<Address> dropped(List<ReplicaStatus> answers, Optional<Registration> registered)
      throws IOException {
    List<Address> unlisted =
        Stream.of(known(answers), registered.map(Registration::possibleReplicas).orElse(List.of()))
            .flatMap(List::stream)
            .distinct()
            .filter(replica -> !group.replicas().contains(replica))
            .toList();
    Map<Address, ReplicaStatus> running = ListedServers.ask(client, unlisted).answers();
    for (ReplicaStatus other : running.values()) {
      if (other.group().equals(group.name())) {
        throw new IOException(
            "%s is a replica of %s too, and may have its newest writes. Use a cluster file that lists it, or stop it for good"
                .formatted(other.replica(), group.name()));
      }
    }
    return unlisted.stream().filter(replica -> !running.containsKey(replica)).toList();
  }

  /** The replicas that answer may all have missed a replacement, and so may the cluster file. */
  private void requireRecord(Optional<Registration> registered) throws IOException {
    if (registered.isEmpty() && !asListed) {
      throw new IOException(
          "%s was left as it is. It has had no leader since the coordinator was rebuilt or upgraded, so nothing shows that %s are still its replicas. If none of them has been replaced since this cluster file was written, add --as-listed"
              .formatted(group.name(), group.replicas()));
    }
  }

  /** Nothing here can tell a dead replica from one that is cut off, and goes on serving. */
  private void requireGone(List<Address> dropped) throws IOException {
    List<Address> silent = dropped.stream().filter(replica -> !gone.contains(replica)).toList();
    if (!silent.isEmpty()) {
      throw new IOException(
          "%s was left as it is. It also has the replicas %s, which the cluster file lacks. They do not answer, but may only be cut off, and have its newest writes. Use a current file. If you have replaced their servers, and those will never run again, name them with --gone"
              .formatted(group.name(), silent));
    }
  }

  private void requireAbleToGoOn(List<ReplicaStatus> answers) throws IOException {
    List<Address> known = known(answers);
    for (Address replica : absent(answers)) {
      if (!known.isEmpty() && !known.contains(replica)) {
        throw new IOException(
            "The cluster file lists %s for %s, whose replicas know only of %s. Start that server empty, or use a current file"
                .formatted(replica, group.name(), known));
      }
    }
    if (!isMajority(answers.size())) {
      throw new IOException(
          "%s cannot go on without a majority, and %s do not answer. Start them, with empty folders if need be, or replace them"
              .formatted(group.name(), absent(answers)));
    }
  }

  private boolean serves(List<Address> ordered) throws IOException {
    List<ReplicaStatus> answers =
        List.copyOf(ListedServers.ask(client, ordered).answers().values());
    if (answers.size() < ordered.size()) {
      throw new IOException(
          "Of %s, only %s still answer, so %s may not serve. Run this command again"
              .formatted(ordered, addresses(answers), group.name()));
    }
    return isLed(answers) && answers.stream().allMatch(LossOrder::votes) && !isOutdated();
  }

  private boolean isOutdated() throws IOException {
    return inspection.hasMissedMove(group);
  }

  private static String missedMove() {
    return "it has lost the record of a move. What it holds of keys that are now on other shards will be deleted, and keys that had moved to it will be absent";
  }

  private String loss(List<ReplicaStatus> answers) {
    if (answers.stream().allMatch(ReplicaStatus::isUnused)) {
      return "every replica that answers is empty, so all that the group held will be lost";
    }
    return "it will go on from the newest disk of %s. Acknowledged writes that none of them now holds will be lost"
        .formatted(addresses(answers));
  }

  private List<ReplicaStatus> answers() throws IOException {
    return ListedServers.require(client, group);
  }

  private List<Address> absent(List<ReplicaStatus> answers) {
    return group.replicas().stream().filter(r -> !addresses(answers).contains(r)).toList();
  }

  private static List<Address> known(List<ReplicaStatus> answers) {
    return answers.stream()
        .filter(answer -> !answer.isUnused())
        .flatMap(answer -> answer.replicas().stream())
        .distinct()
        .toList();
  }

  private boolean isMajority(long count) {
    return count > group.replicas().size() / 2;
  }

  private static List<Address> addresses(List<ReplicaStatus> answers) {
    return answers.stream().map(ReplicaStatus::replica).toList();
  }

  private static boolean isLed(List<ReplicaStatus> answers) {
    return answers.stream().anyMatch(answer -> answer.state() == State.LEADER);
  }

  private static boolean votes(ReplicaStatus answer) {
    return answer.state() != State.CATCHING_UP;
  }

  private boolean await(Duration limit, Condition condition) throws IOException {
    return client
        .poll(limit, POLL, () -> condition.holds() ? Optional.of(true) : Optional.empty())
        .isPresent();
  }

  private void say(String line) {
    out.println(line);
    out.flush();
  }
}
