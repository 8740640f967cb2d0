package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Context;
import java.util.HashMap;
import java.util.Map;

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

  /** For each shard, when it last answered, and since when it has been late without answering. */
  private final Map<Integer, Contact> shards = new HashMap<>();

  private static final class Contact {
    long heardNanos = Long.MIN_VALUE;
    long owedNanos = Long.MAX_VALUE;
  }

  StorePace(Context context) {
    this.context = context;
  }

  /** Hears the answer to a claim or a commit. */
  void answered(int shard, long sentNanos) {
    heard(shard);
    long nowNanos = context.now();
    advance(nowNanos);
    // An answer that came too late for any caller is the end of an outage.
    if (nowNanos - sentNanos < context.settings.timeoutNanos()) {
      slowestNanos = Math.max(slowestNanos, nowNanos - sentNanos);
    }
  }

  /** Hears any answer from a shard. */
  public void heard(int shard) {
    Contact contact = contact(shard);
    contact.heardNanos = context.now();
    contact.owedNanos = Long.MAX_VALUE;
  }

  public boolean heardSince(int shard, long nanos) {
    return contact(shard).heardNanos >= nanos;
  }

  /**
   * Hears that a request is late, and returns for how long its shard has answered none. That counts
   * earlier requests too, since each is given up with its call.
   */
  public long late(int shard, long sentNanos, long nowNanos) {
    Contact contact = contact(shard);
    contact.owedNanos = Math.min(contact.owedNanos, Math.max(sentNanos, contact.heardNanos));
    return nowNanos - contact.owedNanos;
  }

  private Contact contact(int shard) {
    return shards.computeIfAbsent(shard, unused -> new Contact());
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
