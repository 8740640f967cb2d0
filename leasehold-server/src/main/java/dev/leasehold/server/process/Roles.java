package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.PreferredLeaders;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.AuditFile;
import dev.leasehold.server.coordinator.DirectoryMemory;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.replication.Network;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.ReplicaSettings;
import dev.leasehold.server.replication.Witness;
import dev.leasehold.server.store.RocksStorage;
import dev.leasehold.server.store.ShardRole;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives each kind of group its role. */
final class Roles {
  private final ClusterFile cluster;
  private final Network network;
  private final Witness witness;
  private final @Nullable Path auditFile;
  private final Consumer<Closeable> opened;
  private final Consumer<Throwable> onFailure;

  /** Passes each file that it opens to {@code opened}, to be closed after the replicas. */
  Roles(
      ClusterFile cluster,
      Network network,
      Witness witness,
      @Nullable Path auditFile,
      Consumer<Closeable> opened,
      Consumer<Throwable> onFailure) {
    this.cluster = cluster;
    this.network = network;
    this.witness = witness;
    this.auditFile = auditFile;
    this.opened = opened;
    this.onFailure = onFailure;
  }

  /** Starts one server's replica of each group. */
  void start(List<Group> groups, Address server, Path data, Consumer<Replica<?>> started)
      throws IOException {
    if (groups.get(0).kind() == Group.Kind.SHARD) {
      started.accept(startShard(groups.get(0).index(), settings(groups.get(0), server, data)));
      return;
    }
    Audit audit = auditFile == null ? Audit.NONE : opened(AuditFile.open(auditFile));
    DirectoryMemory memory = new DirectoryMemory(Runtime.getRuntime().maxMemory(), data);
    for (Group group : groups) {
      Replica.RoleFactory<Runnable> role =
          group.kind() == Group.Kind.LEASES
              ? (env, log) ->
                  new LeaseRole(env, log, cluster.layout(), cluster.generation(), audit)
                      .expectingGateways(!cluster.gateways().isEmpty())
              : (env, log) ->
                  new DirectoryRole(
                      env, log, cluster.layout(), cluster.generation(), audit, memory);
      ReplicaSettings settings = settings(group, server, data);
      started.accept(Replica.start(settings, network, witness, LeaseRole.READER, role, onFailure));
    }
  }

  private Replica<?> startShard(int shard, ReplicaSettings settings) throws IOException {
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
                audit);
    return Replica.start(settings, network, witness, ShardRole.READER, role, onFailure);
  }

  private ReplicaSettings settings(Group group, Address server, Path data) {
    return new ReplicaSettings(
        group.name(),
        group.replicaIn(server),
        group.replicas(),
        PreferredLeaders.of(cluster).get(group),
        data.resolve(group.name()));
  }

  private <C extends Closeable> C opened(C file) {
    opened.accept(file);
    return file;
  }
}
