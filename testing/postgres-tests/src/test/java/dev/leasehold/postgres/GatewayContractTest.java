package dev.leasehold.postgres;

import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.RemoteStore;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.StoreClient;
import dev.leasehold.testkit.StoreContract;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The store as a member sees it through a gateway. */
class GatewayContractTest extends StoreContract {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  @TempDir Path folder;

  private final List<Node> members = new ArrayList<>();
  private TestGateways servers;

  @Override
  protected StoreClient connect(Duration retention) throws Exception {
    if (servers == null) {
      servers = new TestGateways(folder, TestServer.RETENTION);
      // A cluster file takes no retention as short as the contract's.
      PostgresStore store = PostgresStore.at(SERVER.postgres.url());
      servers.gateway((cluster, ignored, engine) -> store.open(cluster, retention, engine));
    }
    Node node =
        Node.bind(
            new NodeSettings(
                    "member", Envelopes.reader(ShardMessages.READER.or(CoordinatorMessages.READER)))
                .clusterId(servers.cluster.clusterId()));
    members.add(node);
    Rpc rpc = new Rpc(node.env());
    node.start(rpc);
    Store store =
        CompletableFuture.supplyAsync(
                () -> RemoteStore.of(rpc, servers.cluster.layout()), node.env())
            .get();
    return new StoreClient(store, node.env());
  }

  @AfterEach
  void stop() {
    members.forEach(Node::abort);
    servers.close();
  }
}
