package dev.leasehold.server.process;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.Network;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.Vitals;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Everything that the cluster file gives one address: a coordinator's replicas, or a shard's. */
public final class Server implements AutoCloseable {
  private final List<Replica<?>> replicas = new CopyOnWriteArrayList<>();
  private final ArrayDeque<Closeable> files = new ArrayDeque<>();
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private CompletableFuture<Void> ready = new CompletableFuture<>();

  private Runnable stopChanges = () -> {};
  private Consumer<RangeMap> followPartitions = map -> {};
  private final Security security;

  private Server(Security security) {
    this.security = security;
  }

  /**
   * Starts a server for a caller that is its own operator, and so has a {@link Ticket} at each
   * start. It listens on the host that it is listed with, and keeps no audit.
   */
  public static Server start(ClusterFile cluster, Address self, Path data) throws IOException {
    return start(cluster, self, data, null, null, Ticket.inMemory());
  }

  /**
   * Starts a server, and returns without waiting for its peers.
   *
   * @param bindHost the interface to listen on, if not the host in {@code self}
   * @param audit a file to which every grant, claim and commit is added
   * @param ticket lets the coordinators begin, if it is valid and all of them are empty
   */
  public static Server start(
      ClusterFile cluster,
      Address self,
      Path data,
      @Nullable String bindHost,
      @Nullable Path audit,
      Ticket ticket)
      throws IOException {
    List<Group> groups = cluster.groupsOf(self);
    if (groups.isEmpty()) {
      throw new IllegalArgumentException(
          "The cluster file lists no server at " + self + ", only " + cluster.servers());
    }
    int generation = groups.get(0).kind() == Group.Kind.SHARD ? 0 : cluster.generation();
    Network network =
        new Network(cluster.clusterId(), generation, cluster.protection().load(), bindHost);
    Server server = new Server(network.security());
    try {
      DataFolder folder = DataFolder.take(data, identity(cluster, self, groups.get(0)));
      server.files.push(folder);
      Node memoryNode =
          Node.bind(
              new NodeSettings("memory", Envelopes.reader(ServerFacts.READER))
                  .clusterId(cluster.clusterId())
                  .security(network.security())
                  .onFailure(server.failure::complete));
      server.files.push(memoryNode::abort);
      ServerMemory memory =
          new ServerMemory(memoryNode.env(), cluster, self, new MemoryFiles(folder.path), ticket);
      Roles roles =
          new Roles(cluster, network, memory, audit, server.files::push, server.failure::complete);

      server.stopChanges = roles::stop;
      server.followPartitions = roles::follow;
      server.ready = roles.start(groups.get(0), self, folder.path, server.replicas);
      memoryNode.start(memory);
      var unused = memory.agreement.refusal.thenAcceptAsync(server::refuse);
      return server;
    } catch (IOException | RuntimeException e) {
      server.abort();
      throw e;
    }
  }

  private void refuse(IOException reason) {
    ready.completeExceptionally(reason);
    failure.complete(reason);
    abort();
  }

  /**
   * The founding numbers of shards and partitions decide where keys begin, so they never change.
   */
  private static List<String> identity(ClusterFile cluster, Address self, Group first) {
    List<String> lines = new ArrayList<>();
    lines.add("format=1");
    lines.add("cluster-id=" + cluster.clusterId());
    lines.add("group=" + first.name());
    lines.add("address=" + self);
    lines.add("replicas=" + first.replicas().size());
    lines.add("shards=" + cluster.foundingShards());
    if (first.kind() != Group.Kind.SHARD) {
      lines.add("generation=" + cluster.generation());
      lines.add("directories=" + cluster.directories());
    }
    return lines;
  }

  /** Has a coordinator that gets the lease group's log no more run the partitions of this map. */
  public void runPartitions(RangeMap map) {
    followPartitions.accept(map);
  }

  /** Completes once every replica here has caught up with its group. */
  public CompletableFuture<Void> ready() {
    return ready.copy();
  }

  /** Asks each replica how it is doing, by group. One that is silent for a second has no answer. */
  public Map<String, Optional<Vitals>> vitals() {
    List<Replica<?>> now = List.copyOf(replicas);
    var asked = now.stream().map(Replica::vitals).toList();
    Map<String, Optional<Vitals>> answers = new LinkedHashMap<>();
    for (int i = 0; i < asked.size(); i++) {
      answers.put(now.get(i).group(), asked.get(i).join());
    }
    return answers;
  }

  /** Completes with the cause if a replica here stops because its disk or its role failed. */
  public CompletableFuture<Throwable> failure() {
    return failure.copy();
  }

  /** Hands over each group that this server leads, and stops. */
  @Override
  public synchronized void close() {
    stopChanges.run();
    replicas.parallelStream().forEach(Replica::close);
    closeFiles();
  }

  /** Stops without a word to anyone, as a crash would. */
  public synchronized void abort() {
    stopChanges.run();
    replicas.forEach(Replica::abort);
    closeFiles();
  }

  private void closeFiles() {
    try {
      while (!files.isEmpty()) {
        files.pop().close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Security security() {
    return security;
  }
}
