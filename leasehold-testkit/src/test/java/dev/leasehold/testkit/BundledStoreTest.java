package dev.leasehold.testkit;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.server.store.Audit;
import dev.leasehold.server.store.RocksStorage;
import dev.leasehold.server.store.ShardRole;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.TempDir;

/** The store's contract, over sockets and RocksDB. */
class BundledStoreTest {
  @Nested
  class OneShard extends Shards {
    OneShard() {
      super(1);
    }
  }

  @Nested
  class ThreeShards extends Shards {
    ThreeShards() {
      super(3);
    }
  }

  abstract static class Shards extends StoreContract {
    private final int count;
    private final List<SoloReplica<ShardRole.Batch>> replicas = new ArrayList<>();
    private final List<Node> members = new ArrayList<>();

    @TempDir Path folder;

    Shards(int count) {
      this.count = count;
    }

    @Override
    protected StoreClient connect(Duration retention) throws IOException {
      if (replicas.isEmpty()) {
        start(retention);
      }
      Node member = Node.bind(settings("member"));
      members.add(member);
      Rpc rpc = new Rpc(member.env());
      Store store =
          new ShardedStore(
              rpc, new Layout("test", List.of(), List.of(), addresses(), Duration.ZERO));
      member.start(rpc);
      return new StoreClient(store, member.env());
    }

    private void start(Duration retention) throws IOException {
      while (replicas.size() < count) {
        replicas.add(new SoloReplica<>(settings("shard")));
      }
      for (int i = 0; i < count; i++) {
        SoloReplica<ShardRole.Batch> log = replicas.get(i);
        RocksStorage storage = new RocksStorage(folder.resolve("shard" + i));
        log.start(new ShardRole(log.env(), log, addresses(), i, retention, storage, Audit.NONE));
      }
    }

    private List<List<Address>> addresses() {
      return replicas.stream().map(SoloReplica::replicas).toList();
    }

    private static NodeSettings settings(String name) {
      return new NodeSettings(name, Envelopes.reader(ShardRole.READER)).clusterId("contract");
    }

    @AfterEach
    void stop() {
      members.forEach(Node::abort);
      replicas.forEach(SoloReplica::close);
    }
  }
}
