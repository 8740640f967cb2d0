package dev.leasehold.lab.history;

import java.nio.file.Path;

/** Records when a member began and ceased to serve each key, and how long its lease ran. */
public final class TenureRecorder {
  static final String SUFFIX = ".tenures";
  static final int SERVING = 1;
  static final int STOPPED = 2;
  static final int LEASE_UNTIL = 3;

  // The columns after the mark, which is one of the three above.
  static final int NANOS = 1;
  static final int MEMBER = 2;
  static final int KEY = 3;
  static final int EPOCH = 4;
  static final int COLUMNS = 5;

  private final Tape tape;

  /** Starts recording into a new file, in the folder that the process's {@link Recorder} uses. */
  public TenureRecorder(Path folder, String process) {
    tape = Tape.create(folder, process, SUFFIX, COLUMNS);
  }

  public void serving(long member, int key, long epoch) {
    record(SERVING, System.nanoTime(), member, key, epoch);
  }

  public void stopped(long member, int key, long epoch) {
    record(STOPPED, System.nanoTime(), member, key, epoch);
  }

  public void renewed(long member, long untilNanos) {
    record(LEASE_UNTIL, untilNanos, member, 0, 0);
  }

  void record(int what, long nanos, long member, int key, long epoch) {
    int row = tape.append();
    tape.set(row, NANOS, nanos);
    tape.set(row, MEMBER, member);
    tape.set(row, KEY, key);
    tape.set(row, EPOCH, epoch);
    tape.mark(row, what);
  }
}
