package dev.leasehold.internal.actor;

/** A machine's two clocks. No reading is ever compared with another machine's, for safety. */
public interface Clock {
  /** This machine's clocks. */
  Clock SYSTEM =
      new Clock() {
        private static final long ORIGIN = System.nanoTime();

        @Override
        public long nanos() {
          return System.nanoTime() - ORIGIN;
        }

        @Override
        public long wallMillis() {
          return System.currentTimeMillis();
        }
      };

  /**
   * Returns the monotonic time. It is never negative and never wraps, so readings compare with
   * &lt;.
   */
  long nanos();

  /** Returns the wall time, which may jump either way. */
  long wallMillis();

  /** Returns how far the test kit has moved the time for expiry. It spares leases that jump. */
  default long advancedMillis() {
    return 0;
  }

  /** Returns the time by which keys are due. If clocks disagree, it is the earlier one's. */
  default long expiryMillis() {
    return wallMillis() + advancedMillis();
  }

  /** Returns the time from which a new life counts. If clocks disagree, it is the later one's. */
  default long birthMillis() {
    return expiryMillis();
  }

  /**
   * Returns the time for a key's history and its procedures. If clocks disagree, it is the
   * coordinator's.
   */
  default long historyMillis() {
    return expiryMillis();
  }

  /**
   * Returns the time by which the library dates its own request ids. By a clock that is far behind,
   * the store would take a new request for one that it has forgotten, so it is the later one's.
   */
  default long issueMillis() {
    return birthMillis() - advancedMillis();
  }

  /** Returns the present readings, for code that runs on another thread than its actor's. */
  default Clock stopped() {
    record Stopped(
        long nanos, long wallMillis, long expiryMillis, long birthMillis, long historyMillis)
        implements Clock {}
    return new Stopped(nanos(), wallMillis(), expiryMillis(), birthMillis(), historyMillis());
  }
}
