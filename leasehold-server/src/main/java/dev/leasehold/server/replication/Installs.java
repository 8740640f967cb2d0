package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import java.util.HashMap;
import java.util.Map;

/**
 * The calls to install a snapshot that JRaft has not answered yet. A leader repeats such a call
 * each second, and makes a new one after a lost connection. JRaft would block a thread for each
 * until the copy ends, so it is given one at a time.
 */
final class Installs {
  private final Map<Long, Order> byCall = new HashMap<>();

  private record Order(long leadersTerm, long snapshotIndex) {}

  /** Returns false if the call is to be dropped, since the same order is being carried out. */
  boolean begin(long call, InstallSnapshotRequest request) {
    Order order = new Order(request.getTerm(), request.getMeta().getLastIncludedIndex());
    return !byCall.containsValue(order) && byCall.putIfAbsent(call, order) == null;
  }

  void answered(long call) {
    byCall.remove(call);
  }
}
