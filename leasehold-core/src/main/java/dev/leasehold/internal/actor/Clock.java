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

  /** Returns the wall time by which keys expire. The test kit moves it alone, to spare leases. */
  default long expiryMillis() {
    return wallMillis();
  }

  /** Returns the present readings, for code that runs on another thread than its actor's. */
  default Clock stopped() {
    record Stopped(long nanos, long wallMillis, long expiryMillis) implements Clock {}
    return new Stopped(nanos(), wallMillis(), expiryMillis());
  }
}
