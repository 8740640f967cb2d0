package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.process.LastReplicas;
import dev.leasehold.server.replication.StartedGroups;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Asks every server of a cluster file for its {@link LastReplicas}. */
public final class RememberedReplicas {
  private RememberedReplicas() {}

  /** Returns the newest list of a shard or the lease group that any of them has, or none. */
  public static List<Address> of(ClusterFile cluster, GroupId group) {
    List<String> lines = new ArrayList<>();
    StartedGroups question = new StartedGroups(List.of());
    try (Calls calls = new Calls(cluster)) {
      List<Calls.Pending> answers =
          cluster.servers().stream()
              .map(each -> calls.members(each.toString(), List.of(each), question, Calls.PATIENCE))
              .toList();
      for (Calls.Pending answer : answers) {
        try {
          lines.addAll(answer.await(StartedGroups.class).names());
        } catch (IOException silent) {
          // A group is rescued while some servers are down.
        }
      }
    }
    return LastReplicas.newestIn(lines, group);
  }
}
