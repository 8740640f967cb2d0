package dev.leasehold.server.inspect;

import dev.leasehold.server.replication.DelayMessages.AskSlowness;
import dev.leasehold.server.replication.DelayMessages.Slowness;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Names the replicas that are far slower than their peers. Their groups serve without them, and one
 * may only be far away, so they have no bearing on the cluster's health.
 */
final class SlowReplicas {
  private SlowReplicas() {}

  /** Takes the replicas that have just answered. */
  static List<String> among(Calls calls, Collection<ReplicaStatus> replicas) {
    Map<String, Calls.Pending> asked = new LinkedHashMap<>();
    for (ReplicaStatus each : replicas) {
      String who = "The replica of " + each.group() + " at " + each.replica();
      asked.put(
          who, calls.members(who, List.of(each.replica()), new AskSlowness(), Calls.PATIENCE));
    }
    List<String> all = new ArrayList<>();
    asked.forEach(
        (who, answer) -> {
          try {
            for (String sentence : answer.await(Slowness.class).sentences()) {
              all.add(who + " is too slow to lead. " + sentence);
            }
          } catch (IOException silent) {
            // It has just stopped.
          }
        });
    return all;
  }
}
