package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.leasehold.internal.actor.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** How much of a leader's log each follower has synced. Any thread may read it. */
final class FollowerLogs {
  private final Map<Address, LogPosition> synced = new ConcurrentHashMap<>();

  /** Those that have asked for a snapshot, and have not come to the end of the log since. */
  private final Set<Address> refilling = ConcurrentHashMap.newKeySet();

  void copies(Address follower) {
    refilling.add(follower);
  }

  boolean isAnyRefilling() {
    return !refilling.isEmpty();
  }

  boolean isRefilling(Address follower) {
    return refilling.contains(follower);
  }

  /** Hears that a follower has accepted entries or a heartbeat, and so has all that came before. */
  void accepted(Address follower, AppendEntriesRequest request) {
    LogPosition position =
        new LogPosition(request.getTerm(), request.getPrevLogIndex() + request.getEntriesCount());
    synced.merge(follower, position, (old, now) -> now.isAheadOf(old) ? now : old);
    if (isAnyRefilling() && position.index() >= Math.max(1, request.getCommittedIndex())) {
      refilling.remove(follower);
    }
  }

  /**
   * Returns how far behind each of a leader's replicas is. One that has accepted nothing from this
   * leader is behind by the whole log.
   *
   * @param ownIndex the last entry on the leader's own disk, which its followers may have passed
   */
  List<Figure> lags(ReplicaStatus leader, long ownIndex) {
    List<Figure> lags = new ArrayList<>();
    for (Address replica : leader.replicas()) {
      LogPosition heard = synced.getOrDefault(replica, LogPosition.NONE);
      long index =
          replica.equals(leader.replica())
              ? ownIndex
              : heard.term() == leader.term() ? heard.index() : 0;
      lags.add(
          new Figure(
                  "replica_lag_entries",
                  "Committed entries that a replica has not synced, as its leader knows",
                  Math.max(0, leader.appliedIndex() - index))
              .labelled("replica", replica.toString()));
    }
    return lags;
  }
}
