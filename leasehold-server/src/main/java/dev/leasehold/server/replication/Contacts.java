package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which peers a replica is in touch with. JRaft goes by heartbeats, and drops an answer that takes
 * over 300 ms, as each does behind a large entry on a slow link. Here a late answer counts too, and
 * so does that entry's progress. This only puts elections off; the {@link LeaderLease} ignores it.
 */
final class Contacts {
  private static final long SILENCE_NANOS =
      RaftSetup.LEADER_SILENCE_MILLIS * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final Address self;
  private final Map<Address, Long> acceptedNanos = new HashMap<>();

  Contacts(Env env, Address self) {
    this.env = env;
    this.self = self;
  }

  /** A follower has accepted a message of this replica's, however long ago that was sent. */
  void accepted(Address raftAddress) {
    acceptedNanos.put(raftAddress, env.clock().nanos());
  }

  boolean hasMajorityOf(List<Address> replicas) {
    return replicas.stream().filter(this::isInTouchWith).count()
        >= Quorums.majority(replicas.size());
  }

  private boolean isInTouchWith(Address replica) {
    return replica.equals(self)
        || isRecent(acceptedNanos.getOrDefault(Peers.raftAddress(replica), Long.MIN_VALUE))
        || isTransferringWith(replica);
  }

  /** Whether part of a large message has just come from a replica, or been taken by it. */
  boolean isTransferringWith(Address replica) {
    return isRecent(env.progressNanos(Peers.raftAddress(replica)));
  }

  private boolean isRecent(long nanos) {
    return nanos > env.clock().nanos() - SILENCE_NANOS;
  }
}
