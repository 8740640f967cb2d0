package dev.leasehold.sim;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.coordinator.LeaseRole;
import dev.leasehold.sim.log.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One set of the coordinators' folders: the first, or that of a rebuild. */
final class Coordinator {
  /** What its cluster file says. */
  final int listedGeneration;

  final Map<Integer, Group<?>> partitions = new TreeMap<>();
  @Nullable Group<?> leases;
  long hostedVersion = -1;
  private final Map<String, LeaseRole> leaseRoles = new HashMap<>();
  private final Map<String, RangeMap> partitionMaps = new HashMap<>();
  private boolean superseded;

  Coordinator(int listedGeneration) {
    this.listedGeneration = listedGeneration;
  }

  /** Returns the lease group, and then the partitions. */
  List<Group<?>> groups() {
    List<Group<?>> all = new ArrayList<>(partitions.values());
    if (leases != null) {
      all.add(0, leases);
    }
    return all;
  }

  LeaseRole started(Env replica, LeaseRole role) {
    leaseRoles.put(replica.self().machine(), role);
    partitionMaps.remove(replica.self().machine());
    return role;
  }

  void applied(Env replica, RangeMap partitionMap) {
    partitionMaps.put(replica.self().machine(), partitionMap);
  }

  /** Returns the last map that the lease group's replica beside a partition's has applied. */
  @Nullable RangeMap partitionMapAt(Env partition) {
    return partitionMaps.get(partition.self().machine());
  }

  /** Returns the generation of the lease group's replica beside a partition's. */
  int generationAt(Env partition) {
    LeaseRole role = leaseRoles.get(partition.self().machine());
    return role == null ? 0 : role.generation();
  }

  /** Has its servers exit. */
  void supersede() {
    superseded = true;
    groups().forEach(group -> group.mount(false));
  }

  boolean isSuperseded() {
    return superseded;
  }
}
