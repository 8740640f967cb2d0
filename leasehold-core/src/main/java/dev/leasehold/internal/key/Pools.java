package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Lets a turn's writes to single keys of one shard share a commit, their <i>pool</i>. They would
 * all be sent at the end of the turn anyway, and a commit costs the member and the store more than
 * one more write in it does. See journal/calls/pools.md.
 *
 * <p>If a commit is rejected or given up, all of its keys are fenced, and their calls are made
 * again. So a pool is small, and takes no write that is likely to be rejected or to wait.
 */
final class Pools {
  private static final int MOST_KEYS = 64;

  private final Context context;

  /** The batch that takes the next such write, for each shard. */
  private @Nullable Batch[] byShard = new Batch[1];

  Pools(Context context) {
    this.context = context;
  }

  /** Whether a write to this key alone, which has no open batch, may share its commit. */
  boolean admit(KeyState state) {
    Draft draft = state.draft();
    return context.shards.areBundled()
        && draft.sent == null
        && draft.timers == null
        && state.tenure() == Transition.Tenure.GRANTED
        // Its first commit may be the one from which this member learns what the table needs.
        && !state.wasJustLoaded()
        && !Budgets.isLarge(Math.max(draft.value.size(), state.entry.size()))
        // A transaction would have to wait for the pool, and may have left the key locked.
        && (state.entry.traffic == null || !state.entry.traffic.hasTransactions())
        // Only the coordinator gives a fenced key its next epoch.
        && context.hearsCoordinator(context.recentNanos());
  }

  /**
   * Returns the batch that a write which is {@linkplain #admit admitted} joins, if there is one.
   */
  @Nullable Batch of(int shard) {
    Batch pool = shard < byShard.length ? byShard[shard] : null;
    return pool != null && pool.isOpen && pool.keyCount() < MOST_KEYS && pool.mayBePool()
        ? pool
        : null;
  }

  /** Has later writes join the new batch of one that was admitted. */
  void begin(int shard, Batch batch) {
    byShard = shard < byShard.length ? byShard : Arrays.copyOf(byShard, shard + 1);
    byShard[shard] = batch;
  }

  /** Hears that the turn's batches have been sent. */
  void clear() {
    Arrays.fill(byShard, null);
  }
}
