package dev.leasehold.internal.shard;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The bundled store, as a member sees it. A commit goes whole to the shard of its first key, which
 * brings in the other shards; that key is never locked, so the most contended one should be first.
 */
public final class ShardedStore implements Store {
  private final Routes shards;
  private final Set<Rpc.Group> ledByOldRelease = new HashSet<>();

  /** Calls through {@code rpc}, whose messages and turns the caller goes on passing to it. */
  public ShardedStore(Rpc rpc, Layout layout) {
    this.shards = new Routes(rpc, layout, Tier.SHARDS);
  }

  /** Calls shards that have no coordinator. */
  public ShardedStore(Rpc rpc, List<List<Address>> shards) {
    this(rpc, new Layout("", List.of(), List.of(), shards, Duration.ZERO));
  }

  @Override
  public Call claim(Key key, long epoch, Consumer<Claim> reply) {
    return call(key, new ClaimKey(key, epoch), m -> reply.accept(((Claimed) m).claim()));
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    return call(
        commit.writes().get(0).key(),
        new CommitWrites(commit),
        m -> reply.accept(((Verdict) m).accepted()));
  }

  @Override
  public Call read(Key key, Consumer<Reading> reply) {
    return call(key, new ReadKey(key), m -> reply.accept(((KeyRead) m).reading()));
  }

  @Override
  public Call findReceipt(Key key, RequestId id, Consumer<Lookup> reply) {
    return call(key, new FindReceipt(key, id), m -> reply.accept(((ReceiptFound) m).lookup()));
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return MergedScan.start(shards, scan, reply);
  }

  @Override
  public boolean takesPatches() {
    return true;
  }

  /** A shard whose leader is upgraded still rejects an erasure until its other replicas are. */
  @Override
  public boolean canErase() {
    if (!ledByOldRelease.isEmpty()) {
      ledByOldRelease.removeIf(shard -> shard.level().has(Level.V0_4));
    }
    return ledByOldRelease.isEmpty() || shards.map().version() > 0;
  }

  /** Does nothing: the transport writes each turn's messages together. */
  @Override
  public void flush() {}

  /** Does nothing: the connections are the actor's. */
  @Override
  public void close() {}

  private Call call(Key key, Message request, Consumer<Message> reply) {
    Rpc.Group shard = shards.groupOf(key);
    return shards.call(
        key,
        request,
        answer -> {
          // A cluster whose shape has changed has no server of 0.3.0.
          if (shard != null && shards.map().version() == 0 && !shard.level().has(Level.V0_4)) {
            ledByOldRelease.add(shard);
          }
          reply.accept(answer);
        });
  }
}
