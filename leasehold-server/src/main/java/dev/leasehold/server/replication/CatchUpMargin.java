package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.entity.Task;
import dev.leasehold.internal.protocol.Timing;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * How many entries a new replica may lack when it joins the quorum: those that the leader has
 * proposed in the last half second at most, or its last few megabytes if those are more. Commits
 * may wait while it copies them, so a fixed number would be too many of large entries, and too few
 * for a busy group or a replica with slow syncs. Any thread may call it.
 */
final class CatchUpMargin {
  private static final long PERIOD_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private static final long FEW_BYTES = 4 << 20;

  /** The sizes of the last entries, as a ring. */
  private final int[] sizes = new int[1024];

  private final LongSupplier nanos;
  private final LongSupplier terms;
  private long term;
  private long count;
  private long period;
  private int inPeriod;
  private int inPeriodBefore;

  CatchUpMargin(LongSupplier nanos, LongSupplier terms) {
    this.terms = terms;
    this.nanos = nanos;
  }

  synchronized void proposed(List<Task> entries) {
    advance();
    inPeriod += entries.size();
    for (Task entry : entries) {
      sizes[(int) (count++ % sizes.length)] = entry.getData().remaining();
    }
  }

  synchronized int entries() {
    advance();
    int small = 0;
    for (long bytes = 0; bytes < FEW_BYTES && small < Math.min(count, sizes.length); small++) {
      bytes += sizes[(int) ((count - 1 - small) % sizes.length)];
    }
    return Math.max(small, inPeriod + inPeriodBefore);
  }

  private void advance() {
    long presentTerm = terms.getAsLong();
    if (presentTerm != term) {
      // Another leader's entries, of any size, may have followed those that were counted.
      term = presentTerm;
      count = 0;
    }
    long present = nanos.getAsLong() / PERIOD_NANOS;
    if (present != period) {
      inPeriodBefore = present == period + 1 ? inPeriod : 0;
      inPeriod = 0;
      period = present;
    }
  }
}
