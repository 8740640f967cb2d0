package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.config.PreferredLeaders;
import dev.leasehold.server.coordinator.Registration;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.reshape.Plan;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "add-shard",
    description =
        "Adds shards to the bundled store while it serves. It edits the cluster file, waits for the new servers, and moves an even share of the keys to them. It is safe to run again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class AddShardCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofHours(1);
  private static final Duration SETTLING = Duration.ofSeconds(15);
  private static final Duration POLL = Duration.ofMillis(200);

  @Mixin ConfigOption config;
  @Mixin ZoneOption zones;
  @Spec CommandSpec command;

  @Parameters(
      paramLabel = "HOST:PORT,...",
      arity = "1..*",
      description =
          "A new shard's 3, 5 or 6 processes, with commas and no spaces. Give one list for each shard.")
  List<String> shards;

  @Override
  public Integer call() throws IOException {
    ClusterFile before = config.read();
    ClusterFile cluster = withNewShards(before);
    PrintWriter out = command.commandLine().getOut();
    try (ShapeChange change = new ShapeChange(before, Tier.SHARDS, out)) {
      Plan plan = change.check();
      SortedMap<Integer, List<Address>> changes = changes(cluster, plan);
      change.requireCurrent(cluster, plan.map());
      if (!cluster.equals(before)) {
        cluster = before.edit(config.path, present -> edited(present, plan));
        changes = changes(cluster, plan);
        out.printf(
            "%s now lists the new servers. Start each with this file and an empty folder.%n",
            config.path);
      }
      awaitServers(cluster, changes, out);
      change.make(changes);
    }
    out.println("Give the other servers this file before their next start.");
    out.flush();
    return 0;
  }

  /** Leaves the file as it is if the coordinator would refuse what it then lists. */
  private ClusterFile edited(ClusterFile present, Plan plan) {
    ClusterFile grown = withNewShards(present);
    var unused = changes(grown, plan);
    return grown;
  }

  private ClusterFile withNewShards(ClusterFile before) {
    ClusterFile cluster = before.withZones(zones.addedTo(before.zones()));
    for (String text : shards) {
      List<Address> replicas = Address.parseList(text);
      requireAsSafeAsTheOthers(before, replicas);
      if (numberOf(cluster, replicas) < 0) {
        cluster = cluster.withShard(cluster.shards().size(), replicas);
      }
    }
    return cluster;
  }

  /** Returns what to ask of the coordinator, for a file that lists the new shards. */
  private SortedMap<Integer, List<Address>> changes(ClusterFile cluster, Plan plan) {
    SortedMap<Integer, List<Address>> changes = new TreeMap<>();
    for (String text : shards) {
      int shard = numberOf(cluster, Address.parseList(text));
      changes.put(shard, cluster.shards().get(shard));
    }
    // An earlier command may have been stopped between the file and the coordinator.
    for (int shard = plan.map().groups().size(); shard < cluster.shards().size(); shard++) {
      changes.put(shard, cluster.shards().get(shard));
    }
    var unused = plan.with(changes);
    return changes;
  }

  private static int numberOf(ClusterFile cluster, List<Address> replicas) {
    return cluster.shards().stream().map(Set::copyOf).toList().indexOf(Set.copyOf(replicas));
  }

  private static void requireAsSafeAsTheOthers(ClusterFile cluster, List<Address> replicas) {
    if (cluster.shards().isEmpty()) {
      throw new IllegalArgumentException("This cluster does not use the bundled store");
    }
    if (replicas.size() < 3
        && (replicas.isEmpty()
            || cluster.shards().stream().noneMatch(shard -> shard.size() == replicas.size()))) {
      throw new IllegalArgumentException(
          "The shard " + replicas + " needs 3, 5 or 6 servers, with commas and no spaces");
    }
  }

  private static void awaitServers(
      ClusterFile cluster, SortedMap<Integer, List<Address>> shards, PrintWriter out)
      throws IOException {
    List<Group> groups =
        cluster.groups().stream()
            .filter(group -> group.kind() == Group.Kind.SHARD && shards.containsKey(group.index()))
            .toList();
    try (ReplicaClient client = cluster.client();
        RegistryCalls registry = new RegistryCalls(cluster)) {
      for (Group shard : groups) {
        List<Address> registered = registry.announce(shard).replicas();
        if (Collections.disjoint(registered, shard.replicas())) {
          throw new IOException(
              "An earlier add-shard has begun %s at %s. Put those in its line of the cluster file, and add them. If they are gone, start the new servers and run trust-disk with --gone first, which loses the keys that had moved to them"
                  .formatted(shard.name(), registered));
        }
      }
      for (Group shard : groups) {
        out.printf("Waiting for shard %d at %s.%n", shard.index(), shard.replicas());
        out.flush();
        awaitLeader(shard, client, registry, out);
      }
      awaitPreferredLeaders(cluster, client, shards.keySet());
    }
  }

  private static void awaitLeader(
      Group shard, ReplicaClient client, RegistryCalls registry, PrintWriter out)
      throws IOException {
    long endNanos = Clock.SYSTEM.nanos() + LIMIT.toNanos();
    while (client.leader(shard.replicas()).isEmpty() && Clock.SYSTEM.nanos() < endNanos) {
      if (isMostlyEmpty(shard, client.statuses(shard.replicas()))
          && beginAgain(shard, client, registry)) {
        out.printf(
            "%s had begun on other folders, but had no key. It begins again.%n", shard.name());
        out.flush();
        break;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    client.awaitLeader(shard.replicas(), Clock.SYSTEM.nanos() < endNanos ? LIMIT : SETTLING);
  }

  /**
   * Empty replicas of a shard that has begun take no second order from the coordinator, so they get
   * a new history. The registry is read first, since a shard that begins meanwhile changes it.
   */
  private static boolean beginAgain(Group shard, ReplicaClient client, RegistryCalls registry)
      throws IOException {
    Registration seen = registry.announce(shard);
    List<ReplicaStatus> answers = ListedServers.require(client, shard);
    long term = client.nextHistory(seen.term(), answers);
    if (!isMostlyEmpty(shard, answers) || !registry.beginAgain(shard, seen, term)) {
      return false;
    }
    client.beginHistory(term, shard.replicas(), shard.replicas());
    return true;
  }

  private static boolean isMostlyEmpty(Group shard, List<ReplicaStatus> answers) {
    return answers.size() == shard.replicas().size()
        && answers.stream().filter(ReplicaStatus::isUnused).count() > answers.size() / 2;
  }

  /**
   * A new shard soon hands over to its preferred leader, which under load would stall its calls.
   */
  private static void awaitPreferredLeaders(
      ClusterFile cluster, ReplicaClient client, Set<Integer> shards) {
    long endNanos = Clock.SYSTEM.nanos() + SETTLING.toNanos();
    PreferredLeaders.of(cluster)
        .forEach(
            (group, preferred) -> {
              while (group.kind() == Group.Kind.SHARD
                  && shards.contains(group.index())
                  && Clock.SYSTEM.nanos() < endNanos
                  && !client.leader(group.replicas()).equals(Optional.of(preferred))) {
                LockSupport.parkNanos(POLL.toNanos());
              }
            });
  }
}
