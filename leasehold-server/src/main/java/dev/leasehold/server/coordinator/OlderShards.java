package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicaOrder;
import dev.leasehold.server.replication.ReplicaStatus;

/**
 * Confirms a coordinator whose shards are still led by release 0.7.2, which cannot be asked for a
 * fence. No shard is fenced before all of its servers are upgraded, so such a leader shows that no
 * successor has been granted the store.
 */
final class OlderShards {
  private final Mandate mandate;
  private final Env env;
  private long call = -1;
  private long askedNanos;
  private long dueNanos = Long.MIN_VALUE;

  OlderShards(Mandate mandate) {
    this.mandate = mandate;
    this.env = mandate.context.env();
  }

  /** Asks the shards that have keys, if that is due, and returns when to call it again. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now >= dueNanos) {
      dueNanos = now + ShardFences.ASK_GAP_NANOS;
      askedNanos = now;
      call = env.random().nextLong(Long.MAX_VALUE);
      RangeMap map = mandate.context.layout().shardMap();
      for (int shard : map.owners()) {
        Request question = new Request(call, GroupId.shard(shard), ReplicaOrder.STATUS);
        map.replicas(shard).stream().filter(this::isOlder).forEach(to -> env.send(to, question));
      }
    }
    return dueNanos;
  }

  /** Takes a replica's answer, and returns whether the message was that. */
  boolean receive(Address from, Message message) {
    if (message instanceof Reply reply
        && reply.call() == call
        && reply.body() instanceof ReplicaStatus status) {
      if (status.state() == ReplicaStatus.State.LEADER && isOlder(from)) {
        mandate.confirmed(askedNanos);
      }
      return true;
    }
    return false;
  }

  private boolean isOlder(Address replica) {
    return !env.level(replica).has(Level.V0_8);
  }
}
