package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the replica that should lead each shard and directory partition, so that the zones, and
 * the hosts in each, lead as even a number as their replicas allow. Every server works out the same
 * from the same file.
 */
public final class PreferredLeaders {
  private final Zones zones;
  private final Map<Group, Address> leaders = new LinkedHashMap<>();

  /** One step of making room: the group's leader becomes this replica. */
  private record Move(Group group, Address to) {}

  private PreferredLeaders(Zones zones) {
    this.zones = zones;
  }

  /** The lease group has none: it is light, and each change of its leader delays expiries. */
  public static Map<Group, Address> of(ClusterFile cluster) {
    PreferredLeaders choice = new PreferredLeaders(cluster.zones());
    // Shards are the heavier, so partitions fill the gaps that they leave.
    for (Group.Kind kind : List.of(Group.Kind.SHARD, Group.Kind.DIRECTORY)) {
      cluster.groups().stream().filter(group -> group.kind() == kind).forEach(choice::add);
    }
    return choice.leaders;
  }

  /**
   * Finds the idlest zone and host that can take one more leader, either this group's or by a chain
   * of others that move aside.
   */
  private void add(Group group) {
    Map<String, Move> reached = new LinkedHashMap<>();
    ArrayDeque<Group> movable = new ArrayDeque<>(List.of(group));
    while (!movable.isEmpty()) {
      Group next = movable.remove();
      List<Address> replicas = new ArrayList<>(next.replicas());
      // Where servers share a host, the partitions still go to different processes.
      Collections.rotate(replicas, -next.index());
      for (Address replica : replicas) {
        if (reached.putIfAbsent(replica.machine(), new Move(next, replica)) == null) {
          ledOn(replica.machine()).stream()
              .filter(g -> g.kind() == group.kind())
              .forEach(movable::add);
        }
      }
    }
    Move idlest =
        Collections.min(
            reached.values(),
            Comparator.<Move>comparingLong(move -> leadersIn(zones.of(move.to)))
                .thenComparingInt(move -> ledOn(move.to.machine()).size()));
    for (Move move = idlest; move != null; ) {
      Address vacated = leaders.put(move.group, move.to);
      move = vacated == null ? null : reached.get(vacated.machine());
    }
  }

  private long leadersIn(String zone) {
    return leaders.values().stream().filter(leader -> zones.of(leader).equals(zone)).count();
  }

  private List<Group> ledOn(String host) {
    return leaders.entrySet().stream()
        .filter(entry -> entry.getValue().machine().equals(host))
        .map(Map.Entry::getKey)
        .toList();
  }
}
