package dev.leasehold.server;

import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.inspect.LostData;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ServerFacts;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "trust-disk",
    description =
        "Has a server's shard go on from the newest disk of the replicas that answer, without those that it is waiting for.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class TrustDiskCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Spec CommandSpec command;

  @Option(
      names = "--server",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The server.")
  Address server;

  @Option(
      names = "--accept-loss",
      description = "Does it. Without this, only says what may be lost.")
  boolean acceptLoss;

  @Option(
      names = "--accept-lost-settings",
      description =
          "Lets the shard serve although settings of history and feeds may be lost. Set them again before any member writes.")
  boolean acceptLostSettings;

  @Option(
      names = "--gone",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Servers of the group that the cluster file no longer lists, and that will never run again.")
  List<Address> gone = new ArrayList<>();

  @Option(
      names = "--as-listed",
      description =
          "Takes your word that the cluster file is current, if the coordinator has no record of the shard.")
  boolean asListed;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    if (cluster.groupsOf(server).isEmpty()) {
      throw new IllegalArgumentException(server + " is not one of " + cluster.servers());
    }
    if (cluster.coordinators().contains(server)) {
      throw new IllegalArgumentException(
          server
              + " is a coordinator, which holds no values. Stop every coordinator and run rebuild-coordinator, which loses nothing");
    }
    PrintWriter out = command.commandLine().getOut();
    boolean needed;
    try (ReplicaClient client = cluster.client();
        RegistryCalls registry = new RegistryCalls(cluster)) {
      if (asListed && registry.find(cluster.groupsOf(server).get(0)).isEmpty()) {
        requireAddedShardsKnown(cluster);
      }
      needed =
          new LossOrder(
                  cluster,
                  client,
                  registry,
                  LossOrder.Inspection.of(cluster),
                  server,
                  gone,
                  asListed,
                  out)
              .give(acceptLoss);
    }
    if (acceptLoss) {
      boolean opened =
          LostData.afterRepair(
              cluster, cluster.groupsOf(server).get(0), acceptLostSettings, out::println);
      if (needed || opened) {
        out.println(TokenTable.AFTER_REPAIR);
      }
      out.println(needed || opened ? "Done." : "Nothing was changed.");
    } else {
      out.println(
          "Nothing was changed."
              + (needed
                  ? " Add --accept-loss to go ahead. What these folders lack is then lost for good."
                  : ""));
    }
    out.flush();
    return acceptLoss ? 0 : 1;
  }

  /**
   * A rebuilt coordinator learns from the shards which keys have moved. If only added shards know,
   * and it has not heard them, this shard would take their keys for its own.
   */
  private void requireAddedShardsKnown(ClusterFile cluster) throws IOException {
    int known;
    try (ServerSurvey survey = new ServerSurvey(cluster)) {
      known =
          survey.ask().values().stream()
              .filter(ServerFacts::isCoordinator)
              .flatMap(facts -> Stream.ofNullable(facts.shardMap()))
              .mapToInt(map -> map.groups().size())
              .reduce(cluster.foundingShards(), Math::max);
    }
    for (int shard = known; shard < cluster.shards().size(); shard++) {
      List<Address> servers = cluster.shards().get(shard);
      if (!servers.contains(server) && !gone.containsAll(servers)) {
        throw new IOException(
            "Nothing was changed. The coordinator has not heard which keys shard-%d has. Start %s on their own folders first. If that shard was never added, or its folders are lost too, name them with --gone, and its keys are lost"
                .formatted(shard, servers));
      }
    }
  }
}
