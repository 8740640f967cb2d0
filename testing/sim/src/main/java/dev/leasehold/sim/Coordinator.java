package dev.leasehold.sim;

import dev.leasehold.sim.log.Group;
import java.util.ArrayList;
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

  void supersede() {
    superseded = true;
  }

  boolean isSuperseded() {
    return superseded;
  }
}
