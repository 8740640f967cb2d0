package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "trust-disk",
    description =
        "Has a server's group go on from the newest disk of the replicas that answer, without those that it is waiting for.")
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
      names = "--gone",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Servers of the group that the cluster file no longer lists, and that will never run again.")
  List<Address> gone = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    if (cluster.groupsOf(server).isEmpty()) {
      throw new IllegalArgumentException(server + " is not one of " + cluster.servers());
    }
    PrintWriter out = command.commandLine().getOut();
    boolean needed;
    try (ReplicaClient client = cluster.client()) {
      Group first = cluster.groupsOf(server).get(0);
      needed = new LossOrder(cluster, client, first, server, gone, out).give(acceptLoss);
      if (first.kind() == Group.Kind.LEASES) {
        // Only a lease group that has a leader knows which partitions there are.
        for (Group partition : LiveGroups.ask(cluster).of(Group.Kind.DIRECTORY)) {
          needed |= new LossOrder(cluster, client, partition, server, gone, out).give(acceptLoss);
        }
      }
    }
    if (acceptLoss) {
      out.println(needed ? "Done." : "Nothing was changed.");
    } else {
      out.println("Nothing was changed." + (needed ? " Add --accept-loss to go ahead." : ""));
    }
    out.flush();
    return acceptLoss ? 0 : 1;
  }
}
