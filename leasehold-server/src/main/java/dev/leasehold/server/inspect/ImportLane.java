package dev.leasehold.server.inspect;

import dev.leasehold.Cell;
import dev.leasehold.Cells;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.internal.api.FarKeys;
import dev.leasehold.internal.api.LocalTables;
import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One share of an import's keys, whose lines are written in their order.
 *
 * <p>Each transaction writes some lines together with the lane's {@link Mark}, which is a key in
 * the same store. So the mark says exactly which lines the store holds, after a crash, a lost
 * answer or a restore from a backup, and however much later. A transaction skips the lines up to
 * the mark, so it can be repeated freely, also by another process at the same time.
 *
 * <p>A lane's lines are on all shards. So its mark has two copies elsewhere, and the furthest
 * counts.
 */
final class ImportLane {
  /** The table of the marks. */
  static final String TABLE = LocalTables.IMPORTS;

  /** How many lanes an import has. This and {@link #of} are part of the stored format. */
  static final int COUNT = 128;

  private static final int MARKS = 3;

  static final int MOST_LINES = Limits.MAX_TRANSACTION_KEYS - MARKS;

  /** A good line, with its number in the file. */
  record Line(long number, String key, byte[] value, @Nullable Instant expires) {
    /** A line whose time has passed still replaces its key's value, and then expires. */
    long expiresMillis() {
      if (expires == null) {
        return ExpiryHeader.NEVER;
      }
      return expires.isBefore(Instant.EPOCH) ? 0 : expires.toEpochMilli();
    }
  }

  /**
   * How far a lane has come.
   *
   * @param line the number of its last line that is done
   * @param written how many of its lines were written
   * @param kept how many left their key as it was, since it had a value
   */
  record Mark(long line, long written, long kept) {
    static final Mark START = new Mark(0, 0, 0);
    private static final byte FORMAT = 1;
    private static final int BYTES = 1 + 3 * Long.BYTES;

    static Mark of(byte @Nullable [] stored) {
      if (stored == null) {
        return START;
      } else if (stored.length != BYTES || stored[0] != FORMAT) {
        throw new RefusedException(
            "This import's progress, in the table " + TABLE + ", has an unknown format");
      }
      ByteBuffer in = ByteBuffer.wrap(stored, 1, BYTES - 1);
      return new Mark(in.getLong(), in.getLong(), in.getLong());
    }

    byte[] bytes() {
      return ByteBuffer.allocate(BYTES)
          .put(FORMAT)
          .putLong(line)
          .putLong(written)
          .putLong(kept)
          .array();
    }
  }

  private final Leasehold member;
  private final Table<byte[]> table;
  private final List<TableKey<byte[]>> markKeys;
  private final boolean isTorn;
  private volatile Mark mark;

  /** Reads the mark of one lane of an import. */
  ImportLane(Leasehold member, String table, String importId, int index) {
    this.member = member;
    this.table = member.table(table, Codecs.raw());
    Table<byte[]> marks = member.table(TABLE, Codecs.raw());
    String first = importId + "/" + index;
    List<String> names = new ArrayList<>(List.of(first));
    names.addAll(FarKeys.from(new Key(TABLE, first), first + "/"));
    markKeys = names.stream().map(marks::key).toList();
    Map<String, byte[]> stored = MemberCommand.patiently(() -> marks.getAll(names));
    List<Mark> found = names.stream().map(name -> Mark.of(stored.get(name))).toList();
    mark = furthest(found);
    isTorn = showLoss(found) && showLossAtOneMoment();
  }

  /** Releases up to 0.10.0 advance only the first. */
  private static boolean showLoss(List<Mark> marks) {
    return marks.get(0).line < marks.get(1).line || marks.get(1).line != marks.get(2).line;
  }

  /** Another run may have written between the reads of a {@code getAll}. */
  private boolean showLossAtOneMoment() {
    Transaction<Long, Long> look =
        new Transaction<>(
            "leasehold.import-marks",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (cells, unused) -> showLoss(marksIn(cells)) ? 1L : 0L);
    return MemberCommand.patiently(() -> member.transact(look, markKeys, 0L)) == 1;
  }

  private static List<Mark> marksIn(Cells cells) {
    return IntStream.range(0, MARKS).mapToObj(i -> Mark.of(cells.<byte[]>at(i).get())).toList();
  }

  private static Mark furthest(List<Mark> marks) {
    return Collections.max(marks, Comparator.comparingLong(Mark::line));
  }

  /** Returns whether a shard had lost its part of an earlier run's transactions. */
  boolean isTorn() {
    return isTorn;
  }

  /** Returns the index of a key's lane. */
  static int of(String key) {
    return Math.floorMod((key.hashCode() * 0x9E3779B9) >>> 16, COUNT);
  }

  Mark mark() {
    return mark;
  }

  /** Writes the lane's next lines, at most {@link #MOST_LINES}, in one transaction. */
  void write(List<Line> lines, boolean ifAbsent) {
    List<TableKey<byte[]>> keys = new ArrayList<>(markKeys);
    Map<String, Integer> cellOf = new HashMap<>();
    // Each line that is written sets its own time. A file with none needs no cluster that has
    // expiry.
    Table<byte[]> view =
        lines.stream().anyMatch(line -> line.expires != null)
            ? table.expiringAfter(Limits.MAX_TIME_TO_LIVE)
            : table;
    for (Line line : lines) {
      if (cellOf.putIfAbsent(line.key, keys.size()) == null) {
        keys.add(view.key(line.key));
      }
    }
    transact(keys, (cells, at) -> apply(cells, cellOf, lines, at, ifAbsent));
  }

  /** Takes the lines up to this one for done, so that no later run writes one that was left out. */
  Mark passTo(long line) {
    transact(markKeys, (cells, at) -> new Mark(Math.max(line, at.line), at.written, at.kept));
    return mark;
  }

  /** Runs a step from the stored mark, whose keys come first, and stores the mark it returns. */
  private void transact(List<TableKey<byte[]>> keys, BiFunction<Cells, Mark, Mark> step) {
    // No member registers it, so it runs in this process, which has the lines.
    Transaction<byte[], byte[]> write =
        new Transaction<>(
            Recorder.IMPORT,
            1,
            Codecs.bytes(),
            Codecs.bytes(),
            (cells, before) -> advance(cells, Mark.of(before), step));
    mark = Mark.of(member.transact(write, keys, mark.bytes()));
  }

  private static byte[] advance(Cells cells, Mark before, BiFunction<Cells, Mark, Mark> step) {
    Mark at = furthest(marksIn(cells));
    if (at.line < before.line) {
      throw new RefusedException("The store no longer holds lines that this import has written");
    }
    byte[] after = step.apply(cells, at).bytes();
    for (int i = 0; i < MARKS; i++) {
      cells.<byte[]>at(i).set(after);
    }
    return after;
  }

  private static Mark apply(
      Cells cells, Map<String, Integer> cellOf, List<Line> lines, Mark stored, boolean ifAbsent) {
    Mark at = stored;
    for (Line line : lines) {
      if (line.number > at.line) {
        int index = Objects.requireNonNull(cellOf.get(line.key));
        Cell<byte[]> cell = cells.at(index);
        if (ifAbsent && cell.get() != null) {
          at = new Mark(line.number, at.written, at.kept + 1);
        } else {
          cell.set(line.value);
          // A time to live would be counted by this machine's clock.
          ((ScratchCells) cells).expireAt(index, line.expiresMillis());
          at = new Mark(line.number, at.written + 1, at.kept);
        }
      }
    }
    return at;
  }

  /** Returns how many of these lines name a key that has a value. */
  long countPresent(List<Line> lines) {
    Map<String, byte[]> present = table.getAll(lines.stream().map(Line::key).toList());
    return lines.stream().filter(line -> present.containsKey(line.key)).count();
  }
}
