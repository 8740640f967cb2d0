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
}
