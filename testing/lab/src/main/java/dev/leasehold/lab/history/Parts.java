package dev.leasehold.lab.history;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Splits records by key, so that each part can be checked on a host of its own. A key belongs to
 * the part whose number is its remainder.
 */
public final class Parts {
  private final String host;
  private final List<Path> folders;
  private final long createdNanos;
  private final long wallOffsetNanos;

  private Parts(String host, List<Path> folders, List<Tape> all, long correctionNanos) {
    this.host = host;
    this.folders = folders;
    // A host's processes share the monotonic clock, and no reading of its offset comes out high.
    createdNanos = all.stream().mapToLong(Tape::createdNanos).min().orElseThrow();
    wallOffsetNanos =
        all.stream().mapToLong(Tape::wallOffsetNanos).max().orElseThrow() + correctionNanos;
  }

  /**
   * Copies one host's records into a folder for each part, and returns how many calls they hold.
   *
   * @param host names the caller in the checker's reports
   * @param correctionNanos what to add to this host's wall clock
   * @throws IllegalArgumentException if there are no records, or a transfer joins two parts
   */
  public static long split(Path records, String host, long correctionNanos, List<Path> folders) {
    List<Tape> reads = Tape.openAll(records, Row.READS, Row.READ_COLUMNS);
    List<Tape> writes = Tape.openAll(records, Row.WRITES, Row.WRITE_COLUMNS);
    List<Tape> tenures = Tape.openAll(records, TenureRecorder.SUFFIX, TenureRecorder.COLUMNS);
    List<Tape> all = Stream.of(reads, writes, tenures).flatMap(List::stream).toList();
    if (all.isEmpty()) {
      throw new IllegalArgumentException("There are no records in " + records);
    }
    Parts parts = new Parts(host, folders, all, correctionNanos);
    parts.copyTenures(tenures);
    return parts.copyCalls(writes, Row.WRITES, Row.WRITE_COLUMNS)
        + parts.copyCalls(reads, Row.READS, Row.READ_COLUMNS);
  }

  private long copyCalls(List<Tape> tapes, String suffix, int columns) {
    List<Tape> parts = create(suffix, columns);
    long calls = 0;
    for (Tape tape : tapes) {
      for (int row = 0; row < tape.rows(); row++) {
        if (tape.get(row, 0) == 0) {
          continue;
        }
        Call call = new Call(tape, row);
        int part = call.key() % parts.size();
        if (call.isTransfer() && call.toKey() % parts.size() != part) {
          throw new IllegalArgumentException(
              "Transfers tie keys together, so these records must be checked on one host");
        }
        parts.get(part).appendCopy(tape, row);
        calls++;
      }
    }
    return calls;
  }

  /** A member's lease bounds its tenures of all keys, so every part gets its renewals. */
  private void copyTenures(List<Tape> tapes) {
    List<Tape> parts = create(TenureRecorder.SUFFIX, TenureRecorder.COLUMNS);
    for (Tape tape : tapes) {
      for (int row = 0; row < tape.rows(); row++) {
        long what = tape.get(row, 0);
        if (what == TenureRecorder.LEASE_UNTIL) {
          for (Tape part : parts) {
            part.appendCopy(tape, row);
          }
        } else if (what != 0) {
          parts.get((int) tape.get(row, TenureRecorder.KEY) % parts.size()).appendCopy(tape, row);
        }
      }
    }
  }

  private List<Tape> create(String suffix, int columns) {
    return folders.stream()
        .map(folder -> Tape.create(folder, host, suffix, columns, createdNanos, wallOffsetNanos))
        .toList();
  }
}
