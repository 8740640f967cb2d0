package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.server.replication.LogPosition;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * How far each group is known to have committed. Servers trade these marks and keep the highest, so
 * a group whose disks have been rolled back is found out by servers whose disks have not.
 *
 * <p>A shard's later history replaces an earlier one. The histories of a coordinator's group have
 * no such order: one that is rebuilt while no shard runs has only its clock to number its own by.
 * So each has a mark of its own, and the store's fence decides which coordinator serves.
 */
final class CommitMarks {
  /**
   * Each write of the file can hold up the log's syncs, so progress within a term is saved late.
   */
  private static final long SAVE_NANOS = 30_000 * Timing.MILLISECOND_NANOS;

  private final MemoryDisk disk;
  private final NavigableMap<Log, CommitMark> marks =
      new ConcurrentSkipListMap<>(
          Comparator.comparingInt(Log::group).thenComparingLong(Log::history));
  private List<CommitMark> saved;
  private volatile long saveNanos = Long.MIN_VALUE;

  private record Log(int group, long history) {
    static Log of(GroupId group, LogPosition position) {
      return new Log(group.code(), group.isShard() ? 0 : position.history());
    }
  }

  CommitMarks(MemoryDisk disk) throws IOException {
    this.disk = disk;
    disk.readMarks().forEach(mark -> raise(mark.group(), mark.position()));
    saved = all();
  }

  /** Returns the highest mark, of whichever history. */
  LogPosition of(GroupId group) {
    Map.Entry<Log, CommitMark> last = marks.floorEntry(new Log(group.code(), Long.MAX_VALUE));
    return last != null && last.getValue().group().equals(group)
        ? last.getValue().position()
        : LogPosition.NONE;
  }

  /** Returns the mark that a log which holds this position must reach. */
  LogPosition binding(GroupId group, LogPosition position) {
    CommitMark mark = marks.get(Log.of(group, position));
    return mark == null ? LogPosition.NONE : mark.position();
  }

  /** Returns whether the position is of a later term than was known. */
  synchronized boolean raise(GroupId group, LogPosition position) {
    LogPosition known = binding(group, position);
    if (position.isAheadOf(known)) {
      marks.put(Log.of(group, position), new CommitMark(group, position));
    }
    if (position.term() > known.term()) {
      saveSoon();
    }
    return position.term() > known.term();
  }

  List<CommitMark> all() {
    return List.copyOf(marks.values());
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
