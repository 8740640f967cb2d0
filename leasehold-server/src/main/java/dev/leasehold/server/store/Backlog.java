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
  /**
   * Compactions trickle out if they can, since a burst would stall the log's syncs. They read as
   * much as they write, and the two together leave a third of a disk of 125 MiB/s free.
   */
  static final long LEAST_DISK_BYTES_PER_SECOND = 40 << 20;

  /** About how much the database writes, over time, for each byte of its buffers. */
  private static final int DISK_BYTES_PER_BYTE = 3;

  private static final double RECENT_SECONDS = 30;

  private static final long LEAST_WRITE_BYTES_PER_SECOND = 1 << 20;
  private static final int BUFFERS = 3;
  private static final long STALLED_NANOS = 3 * Timing.SECOND_NANOS;

  private final long mostBytes;
  private final LongSupplier nanos;
  private long bytes;

  /** The bytes that have been added, each counting less the longer ago that was. */
  private double recentBytes;

  private long recentNanos;
  private boolean working;
  private long taskBytes;
  private long beganNanos;

  /** How long the worker's slower tasks have taken of late. */
  private long taskNanos;

  Backlog(long bufferBytes, LongSupplier nanos) {
    this.mostBytes = BUFFERS * bufferBytes;
    this.nanos = nanos;
    this.recentNanos = nanos.getAsLong();
  }

  synchronized void add(long moreBytes) {
    bytes += moreBytes;
    recentBytes = recentBytes() + moreBytes;
    recentNanos = nanos.getAsLong();
  }

  private double recentBytes() {
    double seconds = (double) (nanos.getAsLong() - recentNanos) / Timing.SECOND_NANOS;
    return recentBytes * Math.exp(-seconds / RECENT_SECONDS);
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

  /**
   * Returns a rate at which compactions keep up with the recent writes, and at which the database
   * would take what waits for it in half a second. A flush reads nothing, so it gets twice the
   * least.
   */
  synchronized long diskBytesPerSecond() {
    long steady = (long) (DISK_BYTES_PER_BYTE * recentBytes() / RECENT_SECONDS);
    return Math.max(
        steady,
        working
            ? 2 * Math.max(LEAST_DISK_BYTES_PER_SECOND, bytes - taskBytes)
            : LEAST_DISK_BYTES_PER_SECOND);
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
