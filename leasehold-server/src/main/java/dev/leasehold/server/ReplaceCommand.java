package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "replace",
    description =
        "Puts a server on a new address in a dead one's place, while the cluster serves. It edits"
            + " the cluster file and waits for the new server. It is safe to run again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class ReplaceCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofHours(1);
  private static final Duration ELECTION = Duration.ofSeconds(3);

  @Mixin ConfigOption config;
  @Mixin ZoneOption zones;

  @Option(
      names = "--old",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The dead server.")
  Address old;

  @Option(
      names = "--new",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Its successor.")
  Address successor;

  @Override
  public Integer call() throws IOException {
    ClusterFile read = config.read();
    ClusterFile cluster = edited(read);
    try (ReplicaClient client = cluster.client()) {
      Group first = cluster.groupsOf(successor).get(0);
      boolean led = awaitLeader(Replacement.of(client, first, old, successor));
      for (Group partition : led ? partitionsWith(first, cluster) : List.<Group>of()) {
        Replacement.of(client, partition, old, successor).check(Duration.ZERO);
      }
      if (first.kind() == Group.Kind.SHARD && led) {
        announce(cluster, first);
      }
      if (!cluster.equals(read)) {
        read.edit(config.path, present -> editedAsChecked(present, first));
      }
      System.out.printf(
          "%s now lists %s. Start a server there with this file and an empty folder.%n",
          config.path, successor);
      if (!led) {
        awaitRescue(Replacement.of(client, first, old, successor), cluster);
      }
      make(client, first);
      for (Group partition : partitionsWith(first, cluster)) {
        make(client, partition);
      }
    }
    System.out.println("Done. Give the other servers this file before their next start.");
    return 0;
  }

  /** The registry must know of a server before the shard takes it, or trust-disk could miss it. */
  private static void announce(ClusterFile cluster, Group shard) throws IOException {
    try (RegistryCalls registry = new RegistryCalls(cluster)) {
      registry.announce(shard);
    }
  }

  private static void awaitRescue(Replacement replacement, ClusterFile cluster) throws IOException {
    Group group = replacement.wanted();
    boolean shard = group.kind() == Group.Kind.SHARD;
    System.out.printf(
        "%s has no leader to fill it. If most of its hosts are gone, stop this command, replace the others too, and run %s.%n",
        group.name(), shard ? "trust-disk with --gone" : "rebuild-coordinator");
    if (!replacement.check(LIMIT)) {
      throw new IOException(group.name() + " has had no leader for an hour");
    }
    if (shard) {
      announce(cluster, group);
    }
  }

  private ClusterFile edited(ClusterFile cluster) {
    ClusterFile zoned = cluster.withZones(zones.addedTo(cluster.zones()));
    ClusterFile edited = zoned.replacing(old, successor);
    List<Group> groups = edited.groupsOf(successor);
    if (groups.isEmpty()) {
      throw new IllegalArgumentException(old + " is not one of " + cluster.servers());
    }
    if (groups.get(0).replicas().size() == 1) {
      throw new IllegalArgumentException(
          old + " is its group's only replica, so none can fill a new one");
    }
    return edited;
  }

  private ClusterFile editedAsChecked(ClusterFile present, Group checked) {
    ClusterFile edited = edited(present);
    if (!edited.groups().contains(checked)) {
      throw new IllegalArgumentException(
          "Another command has just changed "
              + checked.name()
              + " in "
              + config.path
              + ". Let that one finish first");
    }
    return edited;
  }

  /**
   * Only a leader can say whether the file is right. But a group that has lost most of its hosts
   * gets none until the file names new ones.
   *
   * @return false if it has none, and only a survivor's disk to go on from
   */
  private static boolean awaitLeader(Replacement replacement) throws IOException {
    String group = replacement.wanted().name();
    long deadlineNanos = Clock.SYSTEM.nanos() + LIMIT.toNanos();
    for (boolean said = false; !replacement.check(ELECTION); said = true) {
      if (replacement.needsRescue()) {
        return false;
      }
      if (Clock.SYSTEM.nanos() >= deadlineNanos) {
        throw new IOException(group + " has had no leader for an hour. Nothing was done");
      }
      if (!said) {
        System.out.printf("Waiting for %s to have a leader. If this lasts, see status%n", group);
      }
    }
    return true;
  }

  private void make(ReplicaClient client, Group group) throws IOException {
    Replacement.of(client, group, old, successor).make(LIMIT);
    System.out.println(group.name() + " is now " + group.replicas());
  }

  /**
   * Returns the partitions that share a group's servers. Only the lease group's leader is sure to
   * know of those that were added.
   */
  private static List<Group> partitionsWith(Group group, ClusterFile cluster) throws IOException {
    if (group.kind() != Group.Kind.LEASES) {
      return List.of();
    }
    try (ShapeChange shape =
        new ShapeChange(cluster, Tier.PARTITIONS, new PrintWriter(Writer.nullWriter()))) {
      RangeMap map = shape.plan().map();
      return IntStream.range(0, map.groups().size())
          .filter(i -> !map.removed(i))
          .mapToObj(i -> new Group(Group.Kind.DIRECTORY, i, cluster.layout().listedPartition(i)))
          .toList();
    }
  }
}
