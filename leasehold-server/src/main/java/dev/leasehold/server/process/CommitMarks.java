package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * How far each group is known to have committed. Servers trade these marks and keep the highest, so
 * a group whose disks have been rolled back is found out by servers whose disks have not.
 */
final class CommitMarks {
  /**
   * Each write of the file can hold up the log's syncs, so progress within a term is saved late.
   */
  private static final long SAVE_NANOS = 30_000 * Timing.MILLISECOND_NANOS;

  private final MemoryDisk disk;
  private final Map<GroupId, LogPosition> marks =
      new ConcurrentSkipListMap<>(Comparator.comparingInt(GroupId::code));
  private List<CommitMark> saved;
  private volatile long saveNanos = Long.MIN_VALUE;

  CommitMarks(MemoryDisk disk) throws IOException {
    this.disk = disk;
    disk.readMarks().forEach(mark -> raise(mark.group(), mark.position()));
    saved = all();
  }

  LogPosition of(GroupId group) {
    return marks.getOrDefault(group, LogPosition.NONE);
  }

  /** Returns whether the position is of a later term than was known. */
  synchronized boolean raise(GroupId group, LogPosition position) {
    LogPosition known = of(group);
    if (position.isAheadOf(known)) {
      marks.put(group, position);
    }
    if (position.term() > known.term()) {
      saveSoon();
    }
    return position.term() > known.term();
  }

  List<CommitMark> all() {
    return marks.entrySet().stream().map(e -> new CommitMark(e.getKey(), e.getValue())).toList();
  }

  void saveSoon() {
    saveNanos = Long.MIN_VALUE;
  }

  /** Writes the marks if that is due. One thread calls this. */
  void save(long nowNanos) throws IOException {
    if (nowNanos < saveNanos || all().equals(saved)) {
      return;
    }
    saveNanos = nowNanos + SAVE_NANOS;
    saved = all();
    disk.writeMarks(saved);
  }
}
