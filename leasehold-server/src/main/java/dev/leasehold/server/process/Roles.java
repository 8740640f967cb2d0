package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.PreferredLeaders;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.AuditFile;
import dev.leasehold.server.coordinator.DirectoryMemory;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.coordinator.Registrar;
import dev.leasehold.server.coordinator.RegistryMessages;
import dev.leasehold.server.replication.Network;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ReplicaSettings;
import dev.leasehold.server.store.RocksStorage;
import dev.leasehold.server.store.ShardRole;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Gives each kind of group its role. */
final class Roles {
  private final ClusterFile cluster;
  private final Network network;
  private final ServerMemory memory;
  private final @Nullable Path auditFile;
  private final Consumer<Closeable> opened;
  private final Consumer<Throwable> onFailure;
  private volatile @Nullable Partitions partitions;
  private volatile @Nullable ShardReplica shardReplica;

  /** The last map of the partitions that this server has followed. */
  private volatile @Nullable RangeMap partitionMap;

  /** The lease group's servers, as its replica here last had them. */
  private volatile List<Address> coordinators = List.of();

  /** The generation that the lease group's replica here has, or 0. */
  private volatile IntSupplier generation = () -> 0;

  private volatile boolean leasesCaughtUp;

  /** Passes each file that it opens to {@code opened}, to be closed after the replicas. */
  Roles(
      ClusterFile cluster,
      Network network,
      ServerMemory memory,
      @Nullable Path auditFile,
      Consumer<Closeable> opened,
      Consumer<Throwable> onFailure) {
    this.cluster = cluster;
    this.network = network;
    this.memory = memory;
    this.auditFile = auditFile;
    this.opened = opened;
    this.onFailure = onFailure;
  }

  /**
   * Starts a server's replicas, and keeps them in a list that must be safe to read meanwhile.
   *
   * @param first its shard, or the lease group
   * @return what completes when they have caught up
   */
  CompletableFuture<Void> start(Group first, Address server, Path data, List<Replica<?>> replicas)
      throws IOException {
    if (first.kind() == Group.Kind.SHARD) {
      ReplicaSettings settings = settings(first, server, data);
      ShardReplica shard =
          new ShardReplica(
              settings.folder(),
              failed -> startShard(first.index(), settings, failed),
              replicas,
              onFailure);
      shardReplica = shard;
      shard.start();
      return shard.ready;
    }
    Audit audit = auditFile == null ? Audit.NONE : opened(AuditFile.open(auditFile));
    DirectoryMemory memory = new DirectoryMemory(Runtime.getRuntime().maxMemory(), data);
    Layout layout = cluster.layout();
    AddressBook book = this.memory.book;
    Partitions hosted =
        new Partitions(
            data,
            cluster.directories(),
            (partition, logged) ->
                peers(
                    cluster, partition, logged, server, leasesCaughtUp ? coordinators : List.of()),
            (partition, peers) ->
                startInCoordinator(
                    settings(new Group(Group.Kind.DIRECTORY, partition, peers), server, data),
                    (env, log) ->
                        new DirectoryRole(env, log, layout, partition, audit, memory)
                            .ofGeneration(() -> generation.getAsInt())
                            .remembering(() -> partitionMap)
                            .using(book)),
            replicas,
            onFailure);
    partitions = hosted;
    Replica<?> leases =
        startInCoordinator(
            settings(first, server, data),
            (env, log) ->
                showingGeneration(
                    new LeaseRole(env, log, layout, cluster.generation(), audit, this::follow)
                        .tellingReplicas(
                            present -> {
                              coordinators = present;
                              hosted.followCoordinators();
                            })
                        .with(context -> new Registrar(context, this.memory))
                        .expectingGateways(!cluster.gateways().isEmpty())
                        .whenSuperseded(reason -> onFailure.accept(new IOException(reason)))
                        .using(book)));
    replicas.add(0, leases);
    var unused =
        leases
            .ready()
            .thenRun(
                () -> {
                  leasesCaughtUp = true;
                  hosted.followCoordinators();
                });
    // A server that starts empty learns from the lease group which partitions were added.
    return CompletableFuture.allOf(
        hosted.start(), leases.ready().thenCompose(caughtUp -> hosted.followed()));
  }

  /** Has a coordinator run the partitions of a map. */
  void follow(RangeMap map) {
    partitionMap = map;
    Objects.requireNonNull(partitions).follow(map);
  }

  private LeaseRole showingGeneration(LeaseRole role) {
    generation = role::generation;
    return role;
  }

  /**
   * A new partition's replicas must agree on who they are, and this server's cluster file may be
   * from before a replacement, as may the logged list. So the lease group's servers count once they
   * are known, and the logged list until then, unless this server came after it.
   *
   * @param present the lease group's servers, or none until its replica here has caught up
   */
  static List<Address> peers(
      ClusterFile cluster,
      int number,
      List<Address> logged,
      Address server,
      List<Address> present) {
    Group listed =
        new Group(Group.Kind.DIRECTORY, number, cluster.layout().listedPartition(number));
    if (present.contains(server)) {
      return Set.copyOf(present).equals(Set.copyOf(cluster.coordinators()))
          ? listed.replicas()
          : present.stream().map(listed::replicaIn).toList();
    }
    return logged.contains(listed.replicaIn(server)) ? logged : listed.replicas();
  }

  /** Starts and deletes no more replicas. */
  void stop() {
    if (partitions != null) {
      partitions.stop();
    }
    if (shardReplica != null) {
      shardReplica.stop();
    }
  }

  private Replica<?> startInCoordinator(
      ReplicaSettings settings, Replica.RoleFactory<Runnable> role) throws IOException {
    return Replica.start(
        settings, network, memory, LeaseRole.READER.or(RegistryMessages.READER), role, onFailure);
  }

  private Replica<?> startShard(int shard, ReplicaSettings settings, Consumer<Throwable> failed)
      throws IOException {
    // The role closes its audit.
    var audit =
        auditFile == null
            ? dev.leasehold.server.store.Audit.NONE
            : new dev.leasehold.server.store.AuditFile(auditFile);
    Replica.RoleFactory<ShardRole.Batch> role =
        (env, log) ->
            new ShardRole(
                    env,
                    log,
                    cluster.layout().shardMap(),
                    shard,
                    cluster.receiptRetention(),
                    new RocksStorage(settings.folder().resolve("work")),
                    audit)
                .awaitingFence()
                .remembering(memory.shardMap)
                .using(memory.book);
    return Replica.start(settings, network, memory, ShardRole.READER, role, failed);
  }

  private ReplicaSettings settings(Group group, Address server, Path data) {
    return new ReplicaSettings(
        group.name(),
        group.replicaIn(server),
        group.replicas(),
        preferredLeader(group),
        data.resolve(group.name()));
  }

  /** The partitions that were added later take turns. */
  private @Nullable Address preferredLeader(Group group) {
    return group.kind() == Group.Kind.DIRECTORY && group.index() >= cluster.directories()
        ? group.replicas().get(group.index() % group.replicas().size())
        : PreferredLeaders.of(cluster).get(group);
  }

  private <C extends Closeable> C opened(C file) {
    opened.accept(file);
    return file;
  }
}
