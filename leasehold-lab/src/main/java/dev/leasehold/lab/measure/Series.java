package dev.leasehold.lab.measure;

/** The operations whose latencies are kept apart. A key is affected if its owner has failed. */
public enum Series {
  READ,
  WRITE,
  AFFECTED_READ,
  AFFECTED_WRITE;

  public static Series of(boolean write, boolean affected) {
    if (affected) {
      return write ? AFFECTED_WRITE : AFFECTED_READ;
    }
    return write ? WRITE : READ;
  }
}
