package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.Role;
import java.util.function.LongSupplier;

/**
 * The write buffers that have yet to reach the database, and the two rates that follow from them.
 * When the worker falls behind, the database first gets more of the disk. If that is not enough,
 * writes are slowed so that the memory which is left lasts. Any thread may call it.
 */
final class Backlog {
  /** Flushes and compactions trickle out if they can, since a burst would stall the log's syncs. */
  static final long LEAST_DISK_BYTES_PER_SECOND = 150 << 20;

  private static final long LEAST_WRITE_BYTES_PER_SECOND = 1 << 20;
  private static final int BUFFERS = 3;
  private static final long STALLED_NANOS = 3 * Timing.SECOND_NANOS;

  private final long mostBytes;
  private final LongSupplier nanos;
  private long bytes;
  private boolean working;
  private long taskBytes;
  private long beganNanos;

  /** How long the worker's slower tasks have taken of late. */
  private long taskNanos;

  Backlog(long bufferBytes, LongSupplier nanos) {
    this.mostBytes = BUFFERS * bufferBytes;
    this.nanos = nanos;
  }

  synchronized void add(long moreBytes) {
    bytes += moreBytes;
  }

  /** Hears that the worker has begun a task, at whose end so many bytes are free. */
  synchronized void began(long freedBytes) {
    working = true;
    taskBytes = freedBytes;
    beganNanos = nanos.getAsLong();
  }

  synchronized void ended() {
    working = false;
    bytes -= taskBytes;
    taskNanos = Math.max(nanos.getAsLong() - beganNanos, taskNanos - taskNanos / 8);
  }

  synchronized boolean isFull() {
    return bytes >= mostBytes;
  }

  synchronized boolean isNearlyFull() {
    return bytes >= mostBytes - mostBytes / 16;
  }

  /** Whether the last buffer is filling while the worker has long been at one task. */
  synchronized boolean isStalled() {
    return working
        && bytes >= mostBytes - mostBytes / BUFFERS
        && nanos.getAsLong() - beganNanos >= STALLED_NANOS;
  }

  /** Returns a rate at which the database would take what waits for it in half a second. */
  synchronized long diskBytesPerSecond() {
    return Math.max(LEAST_DISK_BYTES_PER_SECOND, working ? 2 * (bytes - taskBytes) : 0);
  }

  /**
   * Returns a rate at which the memory that is left lasts for one more of the worker's tasks. It
   * falls as that memory does, so it is never used up at one moment.
   */
  synchronized long writeBytesPerSecond() {
    if (!working) {
      return Role.ANY_RATE;
    }
    long lastingNanos = Math.max(1, Math.max(taskNanos, nanos.getAsLong() - beganNanos));
    return Math.max(
        LEAST_WRITE_BYTES_PER_SECOND, (mostBytes - bytes) * Timing.SECOND_NANOS / lastingNanos);
  }
}
