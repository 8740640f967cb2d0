package dev.leasehold.lab.measure;

/** The operations whose latencies are kept apart. A key is affected if its owner has failed. */
public enum Series {
  READ,
  WRITE,
  /** The run's first operation on its key, which therefore no member holds. */
  FIRST_READ,
  /** See {@link #FIRST_READ}. */
  FIRST_WRITE,
  AFFECTED_READ,
  AFFECTED_WRITE,
  /** Asked of an orphaned key on top of the offered load, so no part of its rate or percentiles. */
  RECONNECT_READ,
  /** See {@link #RECONNECT_READ}. */
  RECONNECT_WRITE,
  /** On a key that the workload leaves alone. It too comes on top of the offered load. */
  QUIET_READ,
  /** See {@link #QUIET_READ}. */
  QUIET_WRITE;

  public boolean isOfferedWrite() {
    return this == WRITE || this == FIRST_WRITE || this == AFFECTED_WRITE;
  }

  public static Series quiet(boolean write) {
    return write ? QUIET_WRITE : QUIET_READ;
  }

  /** Returns the series of an operation of the offered load. */
  public static Series of(boolean write, boolean affected, boolean first) {
    if (affected) {
      return write ? AFFECTED_WRITE : AFFECTED_READ;
    }
    if (first) {
      return write ? FIRST_WRITE : FIRST_READ;
    }
    return write ? WRITE : READ;
  }
}
