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
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Holdings;
import org.jspecify.annotations.Nullable;

/** Whom to answer. A request that was sent again has an equal one. */
final class Caller {
  private final Env env;
  private final Address address;
  private final long call;
  private final ShardTimes times;
  private final long arrivedNanos;
  private ShardTimes.Kind kind;

  Caller(Env env, Address address, Request request, ShardTimes times) {
    this.env = env;
    this.address = address;
    this.times = times;
    call = request.call();
    kind = ShardTimes.Kind.of(request.body());
    arrivedNanos = times.arrivedNanos();
  }

  Env env() {
    return env;
  }

  Address address() {
    return address;
  }

  long call() {
    return call;
  }

  void commitsOnSeveralShards() {
    kind = ShardTimes.Kind.COMMIT_ON_SEVERAL_SHARDS;
  }

  void reply(Message body) {
    reply(body, 0);
  }

  void reply(Message body, long queuedNanos) {
    env.send(
        address,
        new Reply(
            call, body, null, QueueTime.toMillis(queuedNanos), times.answered(kind, arrivedNanos)));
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

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Caller caller && call == caller.call && address.equals(caller.address);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(call);
  }
}
