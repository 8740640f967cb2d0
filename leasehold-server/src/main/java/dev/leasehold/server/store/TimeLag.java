package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.store.Storage.Entry;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A leader's proof that the shard's time is far behind, as it is after a first leader with a slow
 * clock. That time never goes back, so no one clock is proof. The leader's and that of every member
 * whose receipt is held must all be ahead of it, for a whole retention.
 */
final class TimeLag {
  private final ShardState state;
  private final Env env;
  private final long retentionMillis;

  /** The issue time of the oldest receipt while that is ahead of the shard's time, or else 0. */
  private long oldestMillis;

  private long sinceNanos;

  TimeLag(ShardState state, Env env, long retentionMillis) {
    this.state = state;
    this.env = env;
    this.retentionMillis = retentionMillis;
  }

  void measure() {
    if (env.clock().wallMillis() - state.summary.timeMillis > retentionMillis) {
      byte[] held = Records.receiptsFrom(state.summary.horizonMillis + 1);
      Tasks.then(state.storage.scan(held, Records.END), env, this::found);
    } else {
      oldestMillis = 0;
    }
  }

  private void found(List<Entry> receipts) {
    if (oldestMillis == 0) {
      sinceNanos = env.clock().nanos();
    }
    long issued =
        receipts.isEmpty()
            ? 0
            : ByteBuffer.wrap(receipts.get(0).key()).getLong(Records.RECEIPTS.length);
    oldestMillis = issued > state.summary.timeMillis ? issued : 0;
  }

  /** Returns a time that has surely come, or 0. No receipt is older, so a leap to it drops none. */
  long provenTimeMillis() {
    long forMillis = (env.clock().nanos() - sinceNanos) / Timing.MILLISECOND_NANOS;
    return forMillis >= retentionMillis ? oldestMillis : 0;
  }
}
