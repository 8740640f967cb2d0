package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.CommandNode;
import dev.leasehold.server.replication.ReplicaClient;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The parts of {@code replace}, {@code grow} and {@code trust-disk} that talk to the cluster, on
 * simulated nodes. It is in this package because those parts are not public.
 */
public final class SimulatedCommands implements AutoCloseable {
  private static final Duration LIMIT = Duration.ofSeconds(60);

  private final ClusterFile file;
  private final ReplicaClient client;
  private final LeaseGroupCalls leases;
  private final RegistryCalls registry;

  public SimulatedCommands(ClusterFile file, Supplier<CommandNode> nodes) {
    this.file = file;
    this.client = new ReplicaClient(nodes.get());
    this.leases = new LeaseGroupCalls(nodes.get(), file.coordinators());
    this.registry = new RegistryCalls(leases);
  }

  /** Replaces a server by the one that this file lists, which {@code start} must start. */
  public void replace(Address old, Address successor, Runnable start) throws IOException {
    change(successor, group -> ReplicaChange.replacing(client, group, old, successor), start);
  }

  /** Gives a group the new servers that this file lists, which {@code start} must start. */
  public void grow(List<Address> added, Runnable start) throws IOException {
    change(added.get(0), group -> ReplicaChange.adding(client, group, added), start);
  }

  private void change(Address newServer, Function<Group, ReplicaChange> change, Runnable start)
      throws IOException {
    List<Group> groups = file.groupsOf(newServer);
    change.apply(groups.get(0)).check(LIMIT);
    if (groups.get(0).kind() == Group.Kind.SHARD) {
      registry.announce(groups.get(0));
    }
    start.run();
    for (Group group : groups) {
      change.apply(group).make(LIMIT);
    }
  }

  /** Runs {@code trust-disk --accept-loss}. The caller has stopped every member. */
  public void trustDisk(Address server, List<Address> gone, boolean asListed) throws IOException {
    LossOrder.Inspection inspection =
        new LossOrder.Inspection() {
          @Override
          public void requireNoMembers(Group shard) {}

          /** No keys move in these runs. */
          @Override
          public boolean hasMissedMove(Group shard) {
            return false;
          }
        };
    PrintWriter unread = new PrintWriter(Writer.nullWriter());
    new LossOrder(file, client, registry, inspection, server, gone, asListed, unread).give(true);
  }

  @Override
  public void close() {
    client.close();
    leases.close();
  }
}
