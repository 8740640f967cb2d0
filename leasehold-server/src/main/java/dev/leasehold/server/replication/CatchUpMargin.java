package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;
import java.util.function.LongSupplier;

/**
 * How many entries a new replica may lack when it joins the quorum: those that the leader has
 * proposed in the last half second at most. Commits may wait while it copies them, so a fixed
 * number would be too many of large entries, and too few for a busy group. Any thread may call it.
 */
final class CatchUpMargin {
  private static final long PERIOD_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private final LongSupplier nanos;
  private long period;
  private int inPeriod;
  private int inPeriodBefore;

  CatchUpMargin(LongSupplier nanos) {
    this.nanos = nanos;
  }

  synchronized void proposed(int entries) {
    advance();
    inPeriod += entries;
  }

  synchronized int entries() {
    advance();
    return inPeriod + inPeriodBefore;
  }

  private void advance() {
    long present = nanos.getAsLong() / PERIOD_NANOS;
    if (present != period) {
      inPeriodBefore = present == period + 1 ? inPeriod : 0;
      inPeriod = 0;
      period = present;
    }
  }
}
