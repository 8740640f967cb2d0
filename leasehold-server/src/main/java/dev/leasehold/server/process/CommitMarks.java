package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.LogPosition;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far each group is known to have committed. Servers trade these marks and keep the highest, so
 * a group whose disks have been rolled back is found out by servers whose disks have not. A mark is
 * a line of text, in the file and among the names of started groups.
 */
final class CommitMarks {
  private static final Pattern LINE = Pattern.compile("committed (\\S+) (\\d{1,19}) (\\d{1,18})");

  /**
   * Each write of the file can hold up the log's syncs, so progress within a term is saved late.
   */
  private static final long SAVE_NANOS = 30_000 * Timing.MILLISECOND_NANOS;

  private final Path file;
  private final Map<String, LogPosition> marks = new ConcurrentSkipListMap<>();
  private List<String> saved = List.of();
  private volatile long saveNanos;

  CommitMarks(Path data) throws IOException {
    this.file = data.resolve("commit-marks");
    takeFrom(TextFile.read(file, lines -> lines.stream().allMatch(LINE.asMatchPredicate())));
    saved = lines();
  }

  LogPosition of(String group) {
    return marks.getOrDefault(group, LogPosition.NONE);
  }

  /** Returns whether the position is of a later term than was known. */
  synchronized boolean raise(String group, LogPosition position) {
    LogPosition known = of(group);
    if (position.isAheadOf(known)) {
      marks.put(group, position);
    }
    if (position.term() > known.term()) {
      saveNanos = 0;
    }
    return position.term() > known.term();
  }

  /** Takes in the marks among some lines, and returns the other lines. */
  List<String> takeFrom(List<String> lines) {
    for (String line : lines) {
      Matcher mark = LINE.matcher(line);
      if (mark.matches()) {
        long term = Long.parseUnsignedLong(mark.group(2));
        raise(mark.group(1), new LogPosition(term, Long.parseLong(mark.group(3))));
      }
    }
    return lines.stream().filter(LINE.asMatchPredicate().negate()).toList();
  }

  static boolean isOfCoordinator(String line) {
    Matcher mark = LINE.matcher(line);
    return mark.matches() && !mark.group(1).startsWith("shard-");
  }

  List<String> lines() {
    return marks.entrySet().stream()
        .map(
            m -> "committed " + m.getKey() + " " + m.getValue().term() + " " + m.getValue().index())
        .toList();
  }

  void saveSoon() {
    saveNanos = 0;
  }

  /** Writes the file if that is due. One thread calls this. */
  void save(long nowNanos) throws IOException {
    if (nowNanos < saveNanos || lines().equals(saved)) {
      return;
    }
    saveNanos = nowNanos + SAVE_NANOS;
    saved = lines();
    TextFile.write(file, saved);
  }
}
