package dev.leasehold.sim.recovery;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.process.MemoryDisk;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.sim.raft.RaftDisk;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A server's data folder. */
final class Folder implements MemoryDisk {
  private final Map<String, RaftDisk> groups = new TreeMap<>();
  private List<CommitMark> marks = List.of();
  private @Nullable RangeMap shardMap;

  RaftDisk of(String group) {
    return groups.computeIfAbsent(group, unused -> new RaftDisk());
  }

  /** Returns how many entries its logs have together. */
  long entries() {
    return groups.values().stream().mapToLong(RaftDisk::lastIndex).sum();
  }

  /** Returns what a snapshot of the volume would hold. */
  Folder copy() {
    Folder copy = new Folder();
    groups.forEach((group, disk) -> copy.groups.put(group, disk.copy()));
    copy.marks = marks;
    copy.shardMap = shardMap;
    return copy;
  }

  @Override
  public List<CommitMark> readMarks() {
    return marks;
  }

  @Override
  public void writeMarks(List<CommitMark> all) {
    marks = List.copyOf(all);
  }

  @Override
  public @Nullable RangeMap readShardMap() {
    return shardMap;
  }

  @Override
  public void writeShardMap(RangeMap map) {
    shardMap = map;
  }
}
