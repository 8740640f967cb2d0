package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.config.Survival;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "grow",
    description =
        "Takes the coordinator or a shard from three or five servers to six, while the cluster"
            + " serves. It edits the cluster file and waits for the new servers. It is safe to run"
            + " again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class GrowCommand implements Callable<Integer> {
  private static final int GROWN = 6;
  private static final Duration LIMIT = Duration.ofHours(1);
  private static final Duration ELECTION = Duration.ofSeconds(10);

  @Mixin ConfigOption config;
  @Mixin ZoneOption zones;
  @Spec CommandSpec command;

  @Parameters(index = "0", paramLabel = "GROUP", description = "coordinator, or shard-N.")
  String name;

  @Parameters(
      index = "1",
      paramLabel = "HOST:PORT,...",
      description = "The new servers, with commas and no spaces.")
  String servers;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = command.commandLine().getOut();
    ClusterFile read = config.read();
    ClusterFile cluster = edited(read);
    Group first = groupIn(cluster);
    try (ReplicaClient client = cluster.client()) {
      ReplicaChange growth = ReplicaChange.adding(client, first, added());
      if (!growth.check(ELECTION)) {
        throw new IOException(name + " has no leader, so nothing was done. See status");
      }
      requireRunning(client, cluster, growth.before());
      ReplicaChange.announce(cluster, first);
      if (!cluster.equals(read)) {
        read.edit(config.path, present -> edited(present).requireStill(first, config.path));
      }
      out.printf(
          "%s now lists %s. Start each with this file and an empty folder.%n",
          config.path, added());
      out.flush();
      make(client, first, out);
      for (Group partition : ShapeChange.partitionsBeside(first, cluster)) {
        make(client, partition, out);
      }
    }
    Survival.of(cluster).forEach(survival -> out.println(survival.sentence()));
    out.println("Done. Give the other servers this file before their next start.");
    out.flush();
    return 0;
  }

  private List<Address> added() {
    return Address.parseList(servers);
  }

  private Group groupIn(ClusterFile cluster) {
    List<Group> groups =
        cluster.groups().stream().filter(group -> group.kind() != Group.Kind.DIRECTORY).toList();
    List<String> names = groups.stream().map(Group::serversName).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("'" + name + "' is not one of " + names);
    }
    return groups.get(names.indexOf(name));
  }

  private ClusterFile edited(ClusterFile cluster) {
    Group group = groupIn(cluster);
    List<Address> all =
        Stream.concat(group.replicas().stream(), added().stream()).distinct().toList();
    List<Address> kept = all.stream().filter(server -> !added().contains(server)).toList();
    if (all.size() != GROWN || !Set.of(3, 5).contains(kept.size())) {
      throw new IllegalArgumentException(
          "A group grows from three or five servers to six, but %s would go from %s to %s. Give only its new servers. If an earlier grow was stopped, give the same ones, or put its line of the cluster file back"
              .formatted(name, kept, all));
    }
    return cluster.withZones(zones.addedTo(cluster.zones())).withServers(group, all);
  }

  private static void requireRunning(ReplicaClient client, ClusterFile cluster, List<Address> kept)
      throws IOException {
    Set<Address> running = ListedServers.ask(client, cluster.servers()).answers().keySet();
    List<Address> silent = kept.stream().filter(server -> !running.contains(server)).toList();
    if (!silent.isEmpty()) {
      throw new IOException(
          silent + " must run. Start or replace them, and run this command again");
    }
  }

  private void make(ReplicaClient client, Group group, PrintWriter out) throws IOException {
    ReplicaChange.adding(client, group, added()).make(LIMIT);
    out.println(group.name() + " is now " + group.replicas());
    out.flush();
  }
}
