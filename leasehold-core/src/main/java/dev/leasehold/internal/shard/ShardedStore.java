package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.HistoryMessages.HistoryRead;
import dev.leasehold.internal.shard.HistoryMessages.ReadHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The bundled store, as a member sees it. A commit goes whole to the shard of its first key, which
 * brings in the other shards.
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

  /** See {@link Routes#gapNanos}. */
  public long gapNanos(Key key) {
    return shards.gapNanos(key);
  }

  /** See {@link Routes#isOverrun}. */
  public boolean isOverrun(Key key) {
    return shards.isOverrun(key);
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    return super.commit(Deliveries.addTo(commit), reply);
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return MergedScan.start(shards, scan, reply);
  }

  /**
   * The first round changes no setting. It waits until every shard can keep history, and leaves
   * each of them knowing that others may have records.
   */
  @Override
  public Call setHistory(HistorySetting setting, Consumer<HistorySetting> reply) {
    HistoryCalls.Rounds rounds = new HistoryCalls.Rounds();
    rounds.next(
        super.setHistory(
            HistorySetting.none(setting.table()),
            unused -> rounds.next(super.setHistory(setting, reply))));
    return rounds;
  }

  /** In a cluster that has never kept history, this needs no shard but the key's own. */
  @Override
  public Call eraseArguments(Key erased, long upToLife, Runnable reply) {
    HistoryCalls.Rounds rounds = new HistoryCalls.Rounds();
    rounds.next(
        call(
            erased,
            new ReadHistory(new HistoryQuery(erased, null, 0)),
            answer -> {
              if (answer instanceof HistoryRead read && read.inUse()) {
                rounds.next(super.eraseArguments(erased, upToLife, reply));
              } else {
                reply.run();
              }
            }));
    return rounds;
  }

  @Override
  public boolean keepsFeeds() {
    return true;
  }

  @Override
  public boolean keepsTimers() {
    return true;
  }

  /** Every shard is ready for them, so any answer will do. */
  @Override
  public Call expectTimers(Runnable reply) {
    return read(PROBE_KEY, unused -> reply.run());
  }

  @Override
  Call callAll(
      long from, long to, Function<RangeMap, Message> request, Consumer<List<Message>> reply) {
    return shards.callAll(from, to, request, reply);
  }

  @Override
  Call call(Key key, Message request, Consumer<Message> reply) {
    return shards.call(key, request, reply);
  }
}
