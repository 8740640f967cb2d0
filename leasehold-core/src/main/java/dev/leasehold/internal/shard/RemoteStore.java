package dev.leasehold.internal.shard;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.internal.shard.FeedMessages.ReadFeed;
import dev.leasehold.internal.shard.HistoryMessages.EraseArguments;
import dev.leasehold.internal.shard.HistoryMessages.HistoryRead;
import dev.leasehold.internal.shard.HistoryMessages.ReadHistory;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import dev.leasehold.store.TimerQuery;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** A store that a member reaches by messages: the bundled one, or another through gateways. */
public abstract class RemoteStore implements Store {
  /** A key that no table has, for a read that only shows whether the store answers. */
  public static final Key PROBE_KEY = new Key("", "probe");

  RemoteStore() {}

  /** Calls through {@code rpc}, whose messages and turns the caller goes on passing to it. */
  public static Store of(Rpc rpc, Layout layout) {
    return layout.shards().isEmpty()
        ? new GatewayStore(rpc, layout)
        : new ShardedStore(rpc, layout);
  }

  /** Sends a request to whoever serves the key. */
  abstract Call call(Key key, Message request, Consumer<Message> reply);

  /** Sends a request to enough servers that their answers cover each key once. */
  Call callAll(Function<RangeMap, Message> request, Consumer<List<Message>> reply) {
    return callAll(0, RangeMap.SPACE, request, reply);
  }

  /** Does the same for the keys with a position from {@code from} and below {@code to}. */
  abstract Call callAll(
      long from, long to, Function<RangeMap, Message> request, Consumer<List<Message>> reply);

  @Override
  public Call claim(Key key, long epoch, Consumer<Claim> reply) {
    return claimFor(Reading.UNKNOWN, key, epoch, reply);
  }

  /** The readings of a gateway whose store keeps no owners say that they are unknown. */
  @Override
  public boolean namesOwners() {
    return true;
  }

  @Override
  public Call claimFor(long owner, Key key, long epoch, Consumer<Claim> reply) {
    return call(key, new ClaimKey(key, epoch, owner), m -> reply.accept(((Claimed) m).claim()));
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
  public boolean checksNames() {
    return true;
  }

  @Override
  public boolean takesPatches() {
    return true;
  }

  /** A gateway rejects an erasure for as long as its store cannot do one. */
  @Override
  public boolean canErase() {
    return true;
  }

  @Override
  public boolean keepsHistory() {
    return true;
  }

  @Override
  public Call setHistory(HistorySetting setting, Consumer<HistorySetting> reply) {
    return HistoryCalls.set(this::callAll, setting, reply);
  }

  @Override
  public Call historySettings(Consumer<List<HistorySetting>> reply) {
    return HistoryCalls.list(this::callAll, reply);
  }

  @Override
  public Call readHistory(HistoryQuery query, Consumer<HistoryQuery.Page> reply) {
    return call(query.key(), new ReadHistory(query), m -> reply.accept(((HistoryRead) m).page()));
  }

  @Override
  public Call eraseArguments(Key erased, long upToLife, Runnable reply) {
    return callAll(map -> new EraseArguments(erased, upToLife, map), answers -> reply.run());
  }

  @Override
  public Call readFeed(FeedQuery query, Consumer<FeedQuery.Page> reply) {
    byte[] after = query.after();
    // An empty cursor is from a server that had no feeds yet.
    FeedQuery asked =
        after == null || after.length > 0
            ? query
            : new FeedQuery(query.feed(), query.from(), query.to(), null, query.limit());
    return callAll(
        query.from(),
        query.from() + 1,
        map -> new ReadFeed(asked, map),
        answers -> reply.accept(((FeedRead) answers.get(0)).page()));
  }

  @Override
  public Call readTimers(TimerQuery query, Consumer<TimerQuery.Page> reply) {
    return TimerCalls.read(this, query, reply);
  }

  /** A gateway whose store keeps none says that each is absent. */
  @Override
  public boolean keepsIndexes() {
    return true;
  }

  @Override
  public Call readIndex(IndexQuery query, Consumer<IndexQuery.Page> reply) {
    return MergedIndex.start(this, query, reply);
  }

  /** Does nothing: the transport writes each turn's messages together. */
  @Override
  public void flush() {}

  /** Does nothing: the connections are the actor's. */
  @Override
  public void close() {}
}
