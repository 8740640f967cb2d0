package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import dev.leasehold.internal.rpc.ServerMessages.HaveSeen;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Passes the marks that the lease leader is told on to their groups, so that a loss is found even
 * if its witness makes no more calls there. Only the furthest of each reign is passed on.
 */
final class MarkRelay {
  private static final long GAP_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final Supplier<Layout> layout;
  private final Map<GroupId, Map<Long, LogMark>> furthestByNonce = new HashMap<>();
  private long dueNanos;

  MarkRelay(Env env, Supplier<Layout> layout) {
    this.env = env;
    this.layout = layout;
  }

  void heard(HaveSeen seen) {
    for (Sighting each : seen.marks()) {
      furthestByNonce
          .computeIfAbsent(each.group(), group -> new HashMap<>())
          .merge(each.mark().nonce(), each.mark(), (a, b) -> a.index() < b.index() ? b : a);
    }
  }

  /** Returns when to call it again. */
  long endTurn() {
    long now = env.clock().nanos();
    if (now >= dueNanos && !furthestByNonce.isEmpty()) {
      dueNanos = now + GAP_NANOS;
      Layout present = layout.get();
      furthestByNonce.forEach(
          (group, marks) -> {
            List<Sighting> all = marks.values().stream().map(m -> new Sighting(group, m)).toList();
            group
                .replicasIn(present)
                .forEach(replica -> env.send(replica, new HaveSeen(false, all)));
          });
      furthestByNonce.clear();
    }
    return furthestByNonce.isEmpty() ? Long.MAX_VALUE : dueNanos;
  }
}
