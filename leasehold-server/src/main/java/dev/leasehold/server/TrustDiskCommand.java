package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.inspect.LostData;
import dev.leasehold.server.inspect.MapCheck;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(
    name = "trust-disk",
    description = "Makes a restarted server vote without the peers that it is waiting for.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class TrustDiskCommand implements Callable<Integer> {
  private static final String OUTDATED =
      "it has lost the record of a move. What it holds of keys that are now on other shards will be"
          + " deleted, and keys that had moved to it will be absent. Stop every member first";

  @Mixin ConfigOption config;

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

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    if (cluster.groupsOf(server).isEmpty()) {
      throw new IllegalArgumentException(server + " is not one of " + cluster.servers());
    }
    try (ReplicaClient client = cluster.client()) {
      for (Group group : LiveGroups.ask(cluster).in(server)) {
        override(cluster, client, group);
      }
    }
    System.out.println(
        acceptLoss ? "Done." : "Nothing was changed. Add --accept-loss to go ahead.");
    return acceptLoss ? 0 : 1;
  }

  private void override(ClusterFile cluster, ReplicaClient client, Group group) throws IOException {
    Address named = group.replicaIn(server);
    List<ReplicaStatus> answers = client.statuses(group.replicas());
    if (answers.stream().noneMatch(answer -> answer.replica().equals(named))) {
      throw new IOException(named + " does not answer");
    }
    // With nobody missing and nobody leading, what stops the group is lost data, which each of its
    // replicas has to accept.
    boolean wholeGroup =
        answers.size() == group.replicas().size()
            && answers.stream().noneMatch(answer -> answer.state() == ReplicaStatus.State.LEADER);
    boolean shard = group.kind() == Group.Kind.SHARD;
    boolean outdated =
        shard
            && answers.stream().anyMatch(answer -> answer.state() == ReplicaStatus.State.LEADER)
            && MapCheck.isOutdated(cluster, group);
    List<Address> waiting =
        answers.stream()
            .filter(answer -> outdated || answer.state() == ReplicaStatus.State.CATCHING_UP)
            .map(ReplicaStatus::replica)
            .filter(replica -> outdated || wholeGroup || replica.equals(named))
            .toList();
    if (waiting.isEmpty()) {
      System.out.println(group.name() + " has caught up, and needs no override.");
      return;
    }
    if (LostData.hasTwoHistories(answers)) {
      throw new IOException(
          "The replicas of %s hold different histories, which no override can join. Move away the folders of the one that you give up, and start those servers empty"
              .formatted(group.name()));
    }
    System.out.printf(
        "%s: %s%s.%n",
        group.name(),
        outdated ? OUTDATED : loss(group, answers, wholeGroup),
        shard
            ? ". A transaction that spanned shards keeps only its part on the others"
            : ", and epochs may be used twice (rebuild-coordinator has no such risk)");
    if (acceptLoss && shard && (wholeGroup || outdated)) {
      LostData.requireNoMembers(cluster);
    }
    for (Address replica : waiting) {
      if (acceptLoss && client.trustDisk(replica).isEmpty()) {
        throw new IOException(replica + " does not answer");
      }
    }
  }

  private static String loss(Group group, List<ReplicaStatus> answers, boolean wholeGroup) {
    List<Address> silent = new ArrayList<>(group.replicas());
    answers.forEach(answer -> silent.remove(answer.replica()));
    if (silent.isEmpty() && answers.stream().allMatch(ReplicaStatus::isUnused)) {
      return "every replica is empty, so all that the group held will be lost for good. Stop every"
          + " member first";
    }
    if (wholeGroup) {
      return "acknowledged writes that none of its disks now holds will be lost for good. Stop every"
          + " member first";
    }
    return "if this server's disk is empty or older than when it last ran, then acknowledged writes"
        + " that only it and %s held will be lost for good"
            .formatted(silent.isEmpty() ? "a minority" : silent);
  }
}
