package dev.leasehold.server.replication.log;

import java.util.concurrent.atomic.AtomicLong;

/** Shows other threads which of a file's writes is under way. */
public final class Writes {
  private final AtomicLong begun = new AtomicLong();
  private volatile long present;

  void begin() {
    present = begun.incrementAndGet();
  }

  void end() {
    present = 0;
  }

  /** Returns a number that no other write has had, or 0 if none is under way. */
  public long present() {
    return present;
  }
}
