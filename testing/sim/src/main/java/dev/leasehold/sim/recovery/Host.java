package dev.leasehold.sim.recovery;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.DirectoryMemory;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.Registrar;
import dev.leasehold.server.process.ServerMemory;
import dev.leasehold.server.process.Ticket;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ReplicaSettings;
import dev.leasehold.server.replication.SimulatedReplica;
import dev.leasehold.server.store.MemoryStorage;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntSupplier;

/** A machine with one server, which is started on whichever folder and cluster file it has. */
final class Host {
  final Machine machine;
  final Address address;
  Folder folder = new Folder();
  ClusterFile file;
  Ticket ticket = Site.usedTicket();

  private final Site site;
  private final List<Node> nodes = new ArrayList<>();
  private final List<SimulatedReplica<?>> replicas = new ArrayList<>();
  private IntSupplier granted = () -> 0;

  Host(Site site, Address address, ClusterFile file) {
    this.site = site;
    this.address = address;
    this.file = file;
    this.machine = site.newMachine(address.host());
  }

  boolean isReady() {
    return !replicas.isEmpty() && replicas.stream().allMatch(SimulatedReplica::isReady);
  }

  void start() {
    if (!nodes.isEmpty()) {
      return;
    }
    site.world.trace(() -> "START " + address);
    try {
      Node own = node(site.newCaller(machine));
      ServerMemory memory = new ServerMemory(own, file, address, folder, ticket);
      own.start(memory);
      for (Group group : file.groupsOf(address)) {
        start(group, memory, roleOf(group, memory));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void kill() {
    site.world.trace(() -> "KILL " + address);
    nodes.forEach(Node::kill);
    nodes.forEach(site.network::hangUp);
    nodes.clear();
    replicas.clear();
  }

  /** Kills the server, and returns the folder that it had. */
  Folder mount(Folder other) {
    kill();
    Folder had = folder;
    folder = other;
    return had;
  }

  private Replica.RoleFactory<?> roleOf(Group group, ServerMemory memory) {
    Layout layout = file.layout();
    Replica.RoleFactory<Runnable> leases =
        (env, log) -> {
          LeaseRole role =
              new LeaseRole(env, log, layout, file.generation(), Audit.NONE)
                  .with(context -> new Registrar(context, memory))
                  .whenSuperseded(reason -> failed(new IOException(reason)))
                  .using(memory.book);
          granted = role::generation;
          return role;
        };
    Replica.RoleFactory<Runnable> partition =
        (env, log) ->
            new DirectoryRole(
                    env, log, layout, group.index(), Audit.NONE, new DirectoryMemory(1 << 30, null))
                .ofGeneration(() -> granted.getAsInt())
                .using(memory.book);
    Replica.RoleFactory<ShardRole.Batch> shard =
        (env, log) ->
            new ShardRole(
                    env,
                    log,
                    layout.shardMap(),
                    group.index(),
                    file.receiptRetention(),
                    new MemoryStorage(),
                    dev.leasehold.server.store.Audit.NONE)
                .awaitingFence()
                .using(memory.book);
    return switch (group.kind()) {
      case LEASES -> leases;
      case DIRECTORY -> partition;
      case SHARD -> shard;
    };
  }

  private <T> void start(Group group, ServerMemory memory, Replica.RoleFactory<T> role)
      throws IOException {
    Address self = group.replicaIn(address);
    ReplicaSettings settings =
        new ReplicaSettings(group.name(), self, group.replicas(), null, Path.of(group.name()));
    int generation = group.kind() == Group.Kind.SHARD ? 0 : file.generation();
    Node roleNode = node(self);
    RaftPort raft = new RaftPort(node(RaftPort.of(self, generation)), generation);
    SimulatedReplica<T> replica =
        new SimulatedReplica<>(
            settings, folder.of(group.name()), roleNode, raft, memory, role, this::failed);
    replicas.add(replica);
    roleNode.start(replica.roleActor());
    raft.start(replica.raftActor(), this::failed);
  }

  /** A server may refuse to go on. Anything else, such as a broken invariant, fails the run. */
  private void failed(Throwable cause) {
    if (!(cause instanceof IOException)) {
      throw site.world.fail(
          "server",
          address
              + " threw "
              + cause
              + " at "
              + Arrays.stream(cause.getStackTrace()).limit(3).toList());
    }
    site.world.trace(() -> "EXIT " + address + ": " + cause.getMessage());
    site.count("servers that refused to go on");
    kill();
  }

  private Node node(Address at) {
    Node node = new Node(site.world, site.network, machine, at);
    nodes.add(node);
    return node;
  }

  @Override
  public String toString() {
    return address.host();
  }
}
