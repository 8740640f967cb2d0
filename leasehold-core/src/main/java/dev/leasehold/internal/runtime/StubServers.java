package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.internal.shard.FeedMessages.ReadFeed;
import dev.leasehold.internal.shard.HistoryMessages.HistoryRead;
import dev.leasehold.internal.shard.HistoryMessages.HistorySettings;
import dev.leasehold.internal.shard.HistoryMessages.ListHistory;
import dev.leasehold.internal.shard.HistoryMessages.ReadHistory;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.shard.TimerMessages.ReadDueTimers;
import dev.leasehold.internal.shard.TimerMessages.TimersRead;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Plays the servers in a {@link WarmUp}. Its store checks nothing, and accepts every commit. */
final class StubServers implements Actor {
  private static final Store.Reading BLANK =
      new Store.Reading(new Row(0, 0, new byte[0], null), 0, 0);

  private final Env env;
  private final StubCoordinator coordinator;
  private final Map<Key, Store.Reading> rows = new HashMap<>();

  private final long electionNanos;
  private long electedNanos = Long.MIN_VALUE;

  /** A lease outlasts its connection by {@code lossNanos}. For half of that, nobody leads. */
  StubServers(Env env, String clusterId, long lossNanos) {
    electionNanos = lossNanos / 2;
    this.env = env;
    coordinator = new StubCoordinator(env, clusterId, lossNanos);
  }

  @Override
  public void receive(Address from, Message message) {
    boolean leads = env.clock().nanos() >= electedNanos;
    if (message instanceof Request request && !leads && request.body() instanceof ReadKey) {
      env.send(from, new NotLeader(request.call(), null));
    } else if (message instanceof Request request) {
      Message answer = answerAsStore(request.body());
      if (answer == null) {
        coordinator.receive(from, request);
      } else {
        env.send(from, new Reply(request.call(), answer));
      }
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(leads, null));
    }
  }

  private @Nullable Message answerAsStore(Message request) {
    if (request instanceof ClaimKey claim) {
      Row row = read(claim.key()).row();
      rows.put(claim.key(), new Store.Reading(row, 0, 0, claim.owner(), claim.epoch()));
      return new Claimed(new Store.Claim(row, claim.epoch(), 0));
    } else if (request instanceof CommitWrites commit) {
      commit.commit().writes().forEach(this::write);
      return new Verdict(true);
    } else if (request instanceof ReadKey read) {
      return new KeyRead(read(read.key()));
    } else if (request instanceof FindReceipt) {
      return new ReceiptFound(new Store.Lookup(null, 0));
    } else if (request instanceof ReadHistory read) {
      return new HistoryRead(HistoryQuery.Page.none(read.query().key().table()), false);
    } else if (request instanceof ReadFeed read) {
      return new FeedRead(read.nothing());
    } else if (request instanceof ReadDueTimers) {
      return TimersRead.NONE;
    } else if (request instanceof ListHistory) {
      return new HistorySettings(List.of());
    }
    return null;
  }

  private Store.Reading read(Key key) {
    return rows.getOrDefault(key, BLANK);
  }

  private void write(Commit.Write write) {
    long owner = write.claims() ? Store.Reading.NOBODY : read(write.key()).owner();
    rows.put(write.key(), new Store.Reading(write.row(), 0, 0, owner, write.epoch()));
  }

  @Override
  public void disconnected(Address peer) {
    coordinator.disconnected(peer);
    electedNanos = env.clock().nanos() + electionNanos;
  }

  @Override
  public long endTurn() {
    return coordinator.endTurn();
  }
}
