package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.Timing;

/**
 * Spaces a scan's reads so that commits keep their share of the disks and the cores. The gap
 * doubles while commits are slow, and shrinks gently while they are not.
 */
final class Restraint {
  /** Shards are added when they are overloaded, so even then the scan must get somewhere. */
  static final long LONGEST_GAP_NANOS = 32 * Timing.MILLISECOND_NANOS;

  private static final long FIRST_GAP_NANOS = Timing.MILLISECOND_NANOS;
  private static final long STEP_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private long gapNanos;
  private long stepNanos;
  private long nextNanos;

  Restraint(long now) {
    this.stepNanos = now;
    this.nextNanos = now;
  }

  /** Returns when the next read may begin. */
  long nextNanos() {
    return nextNanos;
  }

  /** Hears that a read has begun. */
  void began(long now, boolean strained) {
    if (now >= stepNanos) {
      stepNanos = now + STEP_NANOS;
      if (strained) {
        gapNanos = Math.min(LONGEST_GAP_NANOS, Math.max(FIRST_GAP_NANOS, 2 * gapNanos));
      } else {
        gapNanos = gapNanos <= FIRST_GAP_NANOS ? 0 : gapNanos - gapNanos / 8;
      }
    }
    nextNanos = now + gapNanos;
  }
}
