package dev.leasehold.server.replication.log;

import dev.leasehold.internal.protocol.Timing;
import java.util.OptionalLong;

/** Shows other threads which of a file's writes is under way, and how long they take. */
public final class Writes {
  private long begun;
  private long present;
  private long beganNanos;
  private long lookedNanos;
  private OptionalLong endedNanos = OptionalLong.empty();

  synchronized void begin() {
    present = ++begun;
    beganNanos = System.nanoTime();
    lookedNanos = beganNanos;
  }

  synchronized void end() {
    present = 0;
    endedNanos = OptionalLong.of(System.nanoTime() - beganNanos);
  }

  /** Returns a number that no other write has had, or 0 if none is under way. */
  public synchronized long present() {
    return present;
  }

  /**
   * Returns the time of the last write, once. A write that does not end is reported after each
   * second, with its time so far.
   */
  public synchronized OptionalLong takeNanos() {
    OptionalLong nanos = endedNanos;
    endedNanos = OptionalLong.empty();
    long now = System.nanoTime();
    if (present != 0 && now - lookedNanos >= Timing.SECOND_NANOS) {
      lookedNanos = now;
      return OptionalLong.of(now - beganNanos);
    }
    return nanos;
  }
}
