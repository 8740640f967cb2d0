package dev.leasehold.internal.shard;

import dev.leasehold.internal.lease.GatewayMessages.Gateways;
import dev.leasehold.internal.lease.GatewayMessages.ListGateways;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.GatewayRoute;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.function.Consumer;

/** Another store, as a member sees it through gateways. Any gateway serves any key. */
final class GatewayStore extends RemoteStore {
  private final GatewayRoute route;
  private final Layout layout;

  GatewayStore(Rpc rpc, Layout layout) {
    this.layout = layout;
    route =
        new GatewayRoute(
            rpc,
            layout.coordinators(),
            new ListGateways(),
            answer -> ((Gateways) answer).serving(),
            new ShardMessages.ReadKey(PROBE_KEY));
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return route.call(
        new ScanKeys(scan, layout.shardMap()), m -> reply.accept(((KeysScanned) m).page()));
  }

  @Override
  Call call(Key key, Message request, Consumer<Message> reply) {
    return route.call(request, reply);
  }
}
