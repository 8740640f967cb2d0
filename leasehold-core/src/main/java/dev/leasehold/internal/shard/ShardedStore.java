package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.function.Consumer;

/**
 * The bundled store, as a member sees it. A commit goes whole to the shard of its first key, which
 * brings in the other shards; that key is never locked, so the most contended one should be first.
 */
public final class ShardedStore extends RemoteStore {
  private final Routes shards;

  /** Calls through {@code rpc}, whose messages and turns the caller goes on passing to it. */
  public ShardedStore(Rpc rpc, Layout layout) {
    this.shards = new Routes(rpc, layout, Tier.SHARDS);
  }

  /** Returns the newest map that this member has heard of. */
  public RangeMap map() {
    return shards.map();
  }

  /** See {@link Routes#lacksLeader}. */
  public boolean lacksLeader(Key key) {
    return shards.lacksLeader(key);
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return MergedScan.start(shards, scan, reply);
  }

  @Override
  Call call(Key key, Message request, Consumer<Message> reply) {
    return shards.call(key, request, reply);
  }
}
