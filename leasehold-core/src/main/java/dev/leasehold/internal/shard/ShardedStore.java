package dev.leasehold.internal.shard;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.function.Consumer;

/**
 * The bundled store, as a member sees it. A commit goes whole to the shard of its first key, which
 * brings in the other shards; that key is never locked, so the most contended one should be first.
 */
public final class ShardedStore implements Store {
  private final List<Rpc.Group> shards;

  /** Calls through {@code rpc}, whose messages and turns the caller goes on passing to it. */
  public ShardedStore(Rpc rpc, List<List<Address>> shards) {
    this.shards = shards.stream().map(rpc::group).toList();
  }

  @Override
  public Call claim(Key key, long epoch, Consumer<Claim> reply) {
    return shardOf(key).call(new ClaimKey(key, epoch), m -> reply.accept(((Claimed) m).claim()));
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    return shardOf(commit.writes().get(0).key())
        .call(new CommitWrites(commit), m -> reply.accept(((Verdict) m).accepted()));
  }

  @Override
  public Call read(Key key, Consumer<Reading> reply) {
    return shardOf(key).call(new ReadKey(key), m -> reply.accept(((KeyRead) m).reading()));
  }

  @Override
  public Call findReceipt(Key key, RequestId id, Consumer<Lookup> reply) {
    return shardOf(key)
        .call(new FindReceipt(key, id), m -> reply.accept(((ReceiptFound) m).lookup()));
  }

  @Override
  public boolean takesPatches() {
    return true;
  }

  /** A shard rejects an erasure for as long as one of its replicas is of release 0.3.0. */
  @Override
  public boolean canErase() {
    return true;
  }

  /** Does nothing: the transport writes each turn's messages together. */
  @Override
  public void flush() {}

  /** Does nothing: the connections are the actor's. */
  @Override
  public void close() {}

  private Rpc.Group shardOf(Key key) {
    return shards.get(key.slot(shards.size()));
  }
}
