package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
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
      boolean led = awaitLeader(ReplicaChange.replacing(client, first, old, successor));
      for (Group partition :
          led ? ShapeChange.partitionsBeside(first, cluster) : List.<Group>of()) {
        ReplicaChange.replacing(client, partition, old, successor).check(Duration.ZERO);
      }
      if (led) {
        ReplicaChange.announce(cluster, first);
      }
      if (!cluster.equals(read)) {
        read.edit(config.path, present -> edited(present).requireStill(first, config.path));
      }
      System.out.printf(
          "%s now lists %s. Start a server there with this file and an empty folder.%n",
          config.path, successor);
      if (!led) {
        awaitRescue(ReplicaChange.replacing(client, first, old, successor), cluster);
      }
      make(client, first);
      for (Group partition : ShapeChange.partitionsBeside(first, cluster)) {
        make(client, partition);
      }
    }
    System.out.println("Done. Give the other servers this file before their next start.");
    return 0;
  }

  private static void awaitRescue(ReplicaChange replacement, ClusterFile cluster)
      throws IOException {
    Group group = replacement.wanted();
    boolean shard = group.kind() == Group.Kind.SHARD;
    System.out.printf(
        "%s has no leader to fill it. If most of its hosts are gone, stop this command, replace the others too, and run %s.%n",
        group.name(), shard ? "trust-disk with --gone" : "rebuild-coordinator");
    if (!replacement.check(LIMIT)) {
      throw new IOException(group.name() + " has had no leader for an hour");
    }
    ReplicaChange.announce(cluster, group);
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

  /**
   * Only a leader can say whether the file is right. But a group that has lost most of its hosts
   * gets none until the file names new ones.
   *
   * @return false if it has none, and only a survivor's disk to go on from
   */
  private static boolean awaitLeader(ReplicaChange replacement) throws IOException {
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
    ReplicaChange.replacing(client, group, old, successor).make(LIMIT);
    System.out.println(group.name() + " is now " + group.replicas());
  }
}
