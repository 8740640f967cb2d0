package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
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
      for (Group group : cluster.groupsOf(server)) {
        Address replica = group.replicaIn(server);
        ReplicaStatus status =
            client.status(replica).orElseThrow(() -> new IOException(replica + " does not answer"));
        if (status.state() != ReplicaStatus.State.CATCHING_UP) {
          System.out.println(group.name() + " has caught up, and needs no override.");
          continue;
        }
        System.out.printf(
            "%s: %s%s.%n",
            group.name(),
            loss(group, client.statuses(group.replicas())),
            group.kind() == Group.Kind.SHARD
                ? ""
                : ", and epochs may be used twice (rebuild-coordinator has no such risk)");
        if (acceptLoss && client.trustDisk(replica).isEmpty()) {
          throw new IOException(replica + " does not answer");
        }
      }
    }
    System.out.println(
        acceptLoss ? "Done." : "Nothing was changed. Add --accept-loss to go ahead.");
    return acceptLoss ? 0 : 1;
  }

  private static String loss(Group group, List<ReplicaStatus> answers) {
    List<Address> silent = new ArrayList<>(group.replicas());
    answers.forEach(answer -> silent.remove(answer.replica()));
    if (silent.isEmpty() && answers.stream().allMatch(ReplicaStatus::isUnused)) {
      return "every replica is empty, so all that the group held will be lost for good. Stop every"
          + " member first, or they will go on showing the values that they own";
    }
    return "if this server's disk is empty or older than when it last ran, then acknowledged writes"
        + " that only it and %s held will be lost for good"
            .formatted(silent.isEmpty() ? "a minority" : silent);
  }
}
