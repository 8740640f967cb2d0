package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ServerFacts;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

@CommandLine.Command(
    name = "rebuild-coordinator",
    description =
        "Lets the coordinators begin again from empty folders, once: it raises the generation and"
            + " writes a ticket. Stop all of them first. No value is touched.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class RebuildCoordinatorCommand implements Callable<Integer> {
  @Mixin ConfigOption config;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = config.read();
    requireStopped(cluster);
    // The new coordinator will know nothing of the leases that the old one granted.
    TimeUnit.NANOSECONDS.sleep(Timing.surelyAfter(Timing.REBUILD_GAP_NANOS));
    // Something may have started one again meanwhile, or another command have edited the file.
    int highest = requireStopped(config.read());
    ClusterFile rebuilt = cluster.edit(config.path, file -> above(highest, file));
    TicketFile ticket = new TicketFile(config.path, rebuilt);
    ticket.issue();
    System.out.printf(
        "%s now has generation %d. Start each coordinator with this file and an empty folder.%n%s%n",
        config.path, rebuilt.generation(), ticket.instructions());
    if (rebuilt.shards().isEmpty()) {
      System.out.printf(
          "On PostgreSQL, also run this in the cluster's database: CALL leasehold.adopt(%d); Calls wait until then.%n",
          rebuilt.generation());
    }
    return 0;
  }

  private static ClusterFile above(int generation, ClusterFile file) {
    ClusterFile next = file.nextGeneration();
    return next.generation() > generation ? next : above(generation, next);
  }

  /**
   * The file may be from before a replacement or a rebuild, so the servers that run are asked too.
   *
   * @return the highest generation in their files
   */
  private static int requireStopped(ClusterFile cluster) throws IOException {
    try (ServerSurvey survey = new ServerSurvey(cluster);
        ReplicaClient client = cluster.client()) {
      Collection<ServerFacts> facts = survey.ask().values();
      Set<Address> named = new LinkedHashSet<>(cluster.coordinators());
      facts.forEach(each -> named.addAll(each.coordinators()));
      List<Address> running =
          ListedServers.ask(client, named).answers().values().stream()
              .filter(status -> GroupId.named(status.group()).equals(GroupId.LEASES))
              .map(ReplicaStatus::replica)
              .toList();
      if (!running.isEmpty()) {
        throw new IOException("Stop every coordinator first; these still answer: " + running);
      }
      return facts.stream().mapToInt(each -> each.file().generation()).max().orElse(0);
    }
  }
}
