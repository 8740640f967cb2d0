package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Records what one process's callers sent and got. Any thread may call it. It needs no closing, and
 * loses nothing when the process is killed.
 *
 * <p>Keys are numbered from 0. Times are {@link System#nanoTime()} readings: a start is taken
 * before the call is made, and an end after its answer has come.
 */
public final class Recorder {
  /** The {@code toKey} of a write to one key. */
  public static final int NO_KEY = -1;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final Tape reads;
  private final Tape writes;

  /**
   * Starts recording into new files.
   *
   * @param process names this process in the checker's reports; a restart may use the same name
   */
  public Recorder(Path folder, String process) {
    reads = Tape.create(folder, process, Row.READS, Row.READ_COLUMNS);
    writes = Tape.create(folder, process, Row.WRITES, Row.WRITE_COLUMNS);
  }

  /**
   * Makes a folder for a run's records, which the caller deletes. It is in memory if there is room,
   * since writing records back to disk would slow the syncs that a run measures.
   */
  public static Path newFolder(long expectedOperations) throws IOException {
    long bytes = expectedOperations * Row.WRITE_COLUMNS * Long.BYTES;
    return Files.isWritable(SHARED_MEMORY) && SHARED_MEMORY.toFile().getUsableSpace() > 2 * bytes
        ? Files.createTempDirectory(SHARED_MEMORY, "leasehold-records")
        : Files.createTempDirectory("leasehold-records");
  }

  /** Makes room for that many more calls, so that recording them waits for no page of memory. */
  public void prepare(long moreReads, long moreWrites) {
    reads.prepare(moreReads);
    writes.prepare(moreWrites);
  }

  /** Records a read that was answered. One that failed says nothing, and is not recorded. */
  public void read(int key, long startNanos, long endNanos, State seen) {
    read(Outcome.READ, key, startNanos, endNanos, seen);
  }

  /** Records what the store holds once the load has stopped. Every key needs one. */
  public void finalRead(int key, long startNanos, long endNanos, State seen) {
    read(Outcome.FINAL_READ, key, startNanos, endNanos, seen);
  }

  private void read(Outcome outcome, int key, long startNanos, long endNanos, State seen) {
    int row = reads.append();
    reads.set(row, Row.START, startNanos);
    finish(reads, row, key, outcome, endNanos, seen);
  }

  /**
   * Records a write <b>before it is sent</b>. Its outcome is unknown until another is recorded.
   *
   * @param operation not negative, and used for no other write of the run. A retry under the same
   *     request id, through any process, is invoked again with the same arguments.
   * @param toKey the key that a transfer pays, or {@link #NO_KEY}
   * @param amount what a transfer takes from {@code key}, or what another write adds to it
   * @return the attempt, for recording its outcome
   */
  public int invoke(long operation, int key, int toKey, long amount, long startNanos) {
    int row = writes.append();
    writes.set(row, Row.START, startNanos);
    writes.set(row, Row.OPERATION, operation);
    writes.set(row, Row.AMOUNT, amount);
    writes.set(row, Row.TO_KEY, toKey);
    writes.mark(row, Row.mark(key, Outcome.UNKNOWN));
    return row;
  }

  /** Records that a write was applied, with the states that it left: two for a transfer. */
  public void applied(int attempt, long endNanos, State after, @Nullable State toAfter) {
    if (toAfter != null) {
      Row.putState(writes, attempt, Row.TO_STATE, toAfter);
    }
    finish(writes, attempt, key(attempt), Outcome.APPLIED, endNanos, after);
  }

  /** Records that a write was refused, with the state of the key that had too little gold. */
  public void refused(int attempt, long endNanos, State seen) {
    finish(writes, attempt, key(attempt), Outcome.REFUSED, endNanos, seen);
  }

  /** Records the promise that this attempt took no effect and never will. */
  public void notApplied(int attempt) {
    writes.mark(attempt, Row.mark(key(attempt), Outcome.NOT_APPLIED));
  }

  private int key(int attempt) {
    return Row.key(writes.get(attempt, 0));
  }

  private static void finish(
      Tape tape, int row, int key, Outcome outcome, long endNanos, State state) {
    tape.set(row, Row.END, endNanos);
    Row.putState(tape, row, Row.STATE, state);
    tape.mark(row, Row.mark(key, outcome));
  }
}
