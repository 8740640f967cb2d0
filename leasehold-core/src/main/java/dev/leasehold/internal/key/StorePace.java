package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Context;

/**
 * How long the store has lately taken to answer. Whoever gives up on a commit allows for that,
 * since fencing or moving a key only adds further slow answers.
 */
public final class StorePace {
  private final Context context;

  /** The slowest answers of this period and of the one before. */
  private long slowestNanos;

  private long earlierNanos;
  private long period;

  StorePace(Context context) {
    this.context = context;
  }

  /** Hears the answer to a claim, or to a commit that has landed. */
  void answered(int shard, long sentNanos) {
    long nowNanos = context.now();
    context.reach.wrote(shard, sentNanos, nowNanos);
    advance(nowNanos);
    // An answer that came too late for any caller is the end of an outage.
    if (nowNanos - sentNanos < context.settings.timeoutNanos()) {
      slowestNanos = Math.max(slowestNanos, nowNanos - sentNanos);
    }
  }

  /** Returns the time of the slowest answer in the last one or two timeouts. */
  public long slowestNanos(long nowNanos) {
    advance(nowNanos);
    return Math.max(slowestNanos, earlierNanos);
  }

  private void advance(long nowNanos) {
    long present = nowNanos / context.settings.timeoutNanos();
    if (present > period) {
      earlierNanos = present == period + 1 ? slowestNanos : 0;
      slowestNanos = 0;
      period = present;
    }
  }
}
