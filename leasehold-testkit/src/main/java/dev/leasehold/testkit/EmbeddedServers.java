package dev.leasehold.testkit;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.coordinator.DirectoryRole;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.store.MemoryStorage;
import dev.leasehold.server.store.ShardRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** The production roles on loopback ports. Two shards, so that commits span shards in tests too. */
final class EmbeddedServers implements AutoCloseable {
  private static final int SHARDS = 2;
  private static final Duration RECEIPT_RETENTION = Duration.ofDays(1);

  private final String clusterId;
  private final Consumer<Throwable> onFailure;
  private final List<SoloReplica<?>> replicas = new ArrayList<>();
  private final Layout layout;

  EmbeddedServers(boolean withStore, UnaryOperator<Env> wrap, Consumer<Throwable> onFailure) {
    this.clusterId = UUID.randomUUID().toString();
    this.onFailure = onFailure;
    SoloReplica<Runnable> leases = bind("leases", LeaseRole.READER);
    SoloReplica<Runnable> directory = bind("directory", LeaseRole.READER);
    List<SoloReplica<ShardRole.Batch>> shards = new ArrayList<>();
    while (withStore && shards.size() < SHARDS) {
      shards.add(bind("shard", ShardRole.READER));
    }
    layout =
        new Layout(
            clusterId,
            leases.replicas(),
            List.of(directory.replicas()),
            shards.stream().map(SoloReplica::replicas).toList(),
            RECEIPT_RETENTION);
    leases.start(
        new LeaseRole(wrap.apply(leases.env()), leases, layout, Generation.FIRST, Audit.NONE));
    directory.start(new DirectoryRole(wrap.apply(directory.env()), directory, layout, Audit.NONE));
    for (int i = 0; i < shards.size(); i++) {
      SoloReplica<ShardRole.Batch> shard = shards.get(i);
      shard.start(
          new ShardRole(
              wrap.apply(shard.env()),
              shard,
              layout.shards(),
              i,
              RECEIPT_RETENTION,
              new MemoryStorage(),
              dev.leasehold.server.store.Audit.NONE));
    }
  }

  private <T> SoloReplica<T> bind(String name, Message.Reader reader) {
    SoloReplica<T> replica =
        new SoloReplica<>(
            new NodeSettings("leasehold-test-" + name, Envelopes.reader(reader))
                .clusterId(clusterId)
                .admitNewcomers()
                .onFailure(onFailure));
    replicas.add(replica);
    return replica;
  }

  Layout layout() {
    return layout;
  }

  @Override
  public void close() {
    replicas.forEach(SoloReplica::close);
  }
}
