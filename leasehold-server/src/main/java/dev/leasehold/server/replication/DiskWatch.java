package dev.leasehold.server.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Notices that one write to a file does not end. It counts checks and not time, so a pause of the
 * whole process is not blamed on the disk. One thread checks, and any may ask.
 */
final class DiskWatch {
  static final long CHECK_MILLIS = 250;

  private static final int STALLED_AFTER_CHECKS = 8;
  private static final int HUNG_AFTER_CHECKS = 40;

  static final long HUNG_NANOS = TimeUnit.MILLISECONDS.toNanos(HUNG_AFTER_CHECKS * CHECK_MILLIS);

  /** Longer than it takes to notice a stall, so that a run of them shows without a gap. */
  private static final int SOUND_AFTER_CHECKS = 20;

  private final LongSupplier presentWrite;
  private long write;
  private volatile long checksOfWrite;
  private volatile int checksUntilSound;

  /** Takes the number of the write that is under way, which is 0 for none. */
  DiskWatch(LongSupplier presentWrite) {
    this.presentWrite = presentWrite;
  }

  void check() {
    long present = presentWrite.getAsLong();
    long checks = present != 0 && present == write ? checksOfWrite + 1 : 0;
    int left =
        checks >= STALLED_AFTER_CHECKS ? SOUND_AFTER_CHECKS : Math.max(0, checksUntilSound - 1);
    write = present;
    checksOfWrite = checks;
    checksUntilSound = left;
  }

  /** Returns whether a write has lately taken longer than its group could wait for it. */
  boolean stalls() {
    return checksUntilSound > 0;
  }

  boolean hangs() {
    return checksOfWrite >= HUNG_AFTER_CHECKS;
  }
}
