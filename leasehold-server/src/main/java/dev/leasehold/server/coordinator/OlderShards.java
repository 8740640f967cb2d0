package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.AskFence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.replication.ReplicaOrder;
import dev.leasehold.server.replication.ReplicaStatus;

/**
 * Confirms a coordinator whose shards still have servers of release 0.7.2, and so cannot be fenced.
 * A leader of that release shows by itself that no successor has been granted the store. An
 * upgraded leader is asked for its fence.
 */
final class OlderShards {
  private final Mandate mandate;
  private final Env env;
  private final OpenQuestions<Integer> questions;
  private long dueNanos = Long.MIN_VALUE;

  OlderShards(Mandate mandate) {
    this.mandate = mandate;
    this.env = mandate.context.env();
    this.questions = new OpenQuestions<>(env);
  }

  /** Asks the shards that have keys, if that is due, and returns when to call it again. */
  long endTurn(ShardFences shards) {
    long now = env.clock().nanos();
    if (now >= dueNanos) {
      dueNanos = now + ShardFences.ASK_GAP_NANOS;
      RangeMap map = mandate.context.layout().shardMap();
      for (int shard : map.owners()) {
        long call = questions.ask(shard);
        for (Address replica : shards.addressesOf(shard)) {
          Message question = isOlder(replica) ? ReplicaOrder.STATUS : new AskFence();
          env.send(replica, new Request(call, GroupId.shard(shard), question));
        }
      }
    }
    return dueNanos;
  }

  /** Takes a replica's answer, and returns whether the message was that. */
  boolean receive(Address from, Message message, ShardFences shards) {
    if (!(message instanceof Reply reply)) {
      return false;
    }
    OpenQuestions.Asked<Integer> asked = questions.find(reply.call());
    if (asked == null) {
      return false;
    }
    boolean confirms =
        reply.body() instanceof FenceIs answer
            ? shards.confirms(asked.whom(), answer)
            : reply.body() instanceof ReplicaStatus status
                && status.state() == ReplicaStatus.State.LEADER
                && isOlder(from);
    if (confirms) {
      mandate.confirmed(asked.nanos());
    }
    return true;
  }

  private boolean isOlder(Address replica) {
    return !env.level(replica).has(Level.V0_8);
  }
}
