package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Done;
import dev.leasehold.internal.lease.DirectoryMessages.Look;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Leave;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.protocol.Layout;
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
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Plays the coordinator and the store in a {@link WarmUp}. It keeps no value and no lease. */
final class StubServers implements Actor {
  private static final Row BLANK = new Row(0, 0, new byte[0], null);

  private final Env env;
  private final Layout layout;
  private final Map<Key, Placement> owners = new HashMap<>();
  private long lastNumber;

  StubServers(Env env, String clusterId) {
    this.env = env;
    List<Address> group = List.of(env.self());
    layout = new Layout(clusterId, group, List.of(group), List.of(group), Duration.ofHours(1));
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof Request request) {
      if (request.body() instanceof Join) {
        env.send(from, new TimeIs(env.clock().wallMillis()));
      }
      env.send(from, new Reply(request.call(), answer(request.body())));
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(true, null));
    }
  }

  private Message answer(Message request) {
    if (request instanceof Acquire acquire) {
      return new Placed(place(acquire));
    } else if (request instanceof Look look) {
      return new Placed(place(look.acquire()));
    } else if (request instanceof ClaimKey claim) {
      return new Claimed(new Store.Claim(BLANK, claim.epoch(), 0));
    } else if (request instanceof CommitWrites) {
      return new Verdict(true);
    } else if (request instanceof ReadKey) {
      return new KeyRead(new Store.Reading(BLANK, 0, 0));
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
    } else if (request instanceof Join) {
      return new Joined(++lastNumber, layout);
    } else if (request instanceof Renew || request instanceof Leave) {
      return new Standing(request instanceof Renew);
    }
    return new Done();
  }

  private Placement place(Acquire acquire) {
    Placement held = owners.get(acquire.key());
    if (held != null
        && held.epoch() != acquire.terms().replacing()
        && !held.owner().equals(acquire.member())) {
      return held;
    }
    owners.put(acquire.key(), new Placement(acquire.member(), ++lastNumber, false));
    return new Placement(acquire.member(), lastNumber, true);
  }

  @Override
  public void disconnected(Address peer) {}

  @Override
  public long endTurn() {
    return Long.MAX_VALUE;
  }
}
