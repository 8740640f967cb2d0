package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.Timing;

/** The queue that a server's last answer reported, for as long as it may still be there. */
public final class LastQueue {
  private long nanos;
  private long untilNanos = Long.MIN_VALUE;

  /** Hears of an answer that had queued for so long. */
  public void reported(long queuedNanos, long nowNanos) {
    nanos = queuedNanos;
    untilNanos = nowNanos + Timing.SECOND_NANOS + queuedNanos;
  }

  /** Returns 0 once the queue may have gone. */
  public long nanos(long nowNanos) {
    return nowNanos < untilNanos ? nanos : 0;
  }
}
