package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Holdings;

/** Whom to answer. */
record Caller(Env env, Address address, long call) {
  void reply(Message body) {
    env.send(address, new Reply(call, body));
  }

  void reply(Message body, long queuedNanos) {
    env.send(address, new Reply(call, body, null, QueueTime.toMillis(queuedNanos)));
  }

  void verdict(boolean accepted) {
    reply(new Verdict(accepted));
  }

  /** Says that the caller has reached another shard than it wants. */
  void wrongShard() {
    env.send(address, new NotLeader(call, null));
  }

  /**
   * Answers with the shard's map if the caller's gives it other keys, and returns whether it did.
   * The caller then asks all shards again.
   */
  boolean correctMap(RangeMap believed, Holdings holdings) {
    boolean wrong = !believed.agrees(holdings.map(), holdings.group());
    if (wrong) {
      reply(new MapIs(Tier.SHARDS, holdings.map()));
    }
    return wrong;
  }

  void busy() {
    env.send(address, new Busy(call));
  }
}
