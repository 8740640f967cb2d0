package dev.leasehold.internal.net;

import dev.leasehold.internal.protocol.Timing;

/**
 * Watches whether the other end of a link still hears. Only a link that is written to again and
 * again is tested, so a lone reply costs no further traffic, and no timer is needed.
 */
final class Silence {
  private static final int PING_WRITES = 3;
  private static final long PING_NANOS = 250 * Timing.MILLISECOND_NANOS;
  private static final long DOUBT_NANOS = 400 * Timing.MILLISECOND_NANOS;

  /** How long an end that is written to has been silent when it falls into doubt. */
  static final long PATIENCE_NANOS = PING_NANOS + DOUBT_NANOS;

  /** Counted in sweeps, so that a pause of this process is not blamed on the other end. */
  private static final int DEAD_SWEEPS = 5;

  /** What a write calls for. */
  enum Step {
    NONE,
    PING,
    /** A firewall may have forgotten this connection, and would let a new one through. */
    TRY_ANOTHER
  }

  private int writes;
  private long sinceNanos;
  private boolean pinged;
  private int pingedSweeps;

  void heard() {
    writes = 0;
    pinged = false;
  }

  Step wrote(long nowNanos) {
    if (pinged) {
      return isInDoubt(nowNanos) ? Step.TRY_ANOTHER : Step.NONE;
    }
    if (writes++ == 0) {
      sinceNanos = nowNanos;
    }
    if (writes < PING_WRITES || nowNanos - sinceNanos < PING_NANOS) {
      return Step.NONE;
    }
    pinged = true;
    pingedSweeps = 0;
    sinceNanos = nowNanos;
    return Step.PING;
  }

  boolean isInDoubt(long nowNanos) {
    return pinged && nowNanos - sinceNanos >= DOUBT_NANOS;
  }

  /** Counts a sweep, and returns whether the link is to be given up. */
  boolean sweep() {
    return pinged && ++pingedSweeps > DEAD_SWEEPS;
  }
}
