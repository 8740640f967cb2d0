package dev.leasehold.internal.member;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A limit on work that may wait for the store. One shard's keys may take all of it, and keep it for
 * as long as that shard is down. So each shard can always have an equal share, whatever the others
 * hold, and all together hold at most twice the limit.
 */
public final class Quota {
  private final Shards shards;
  private final long limit;
  private final List<ByteBudget> budgets = new ArrayList<>();
  private long[] used = new long[1];
  private long total;

  public Quota(Shards shards, long limit) {
    this.shards = shards;
    this.limit = limit;
  }

  /** Returns a shard's part, which has a line of its own. */
  public ByteBudget budgetOf(int shard) {
    for (int next = budgets.size(); next <= shard; next++) {
      budgets.add(new ByteBudget(this, next));
    }
    return budgets.get(shard);
  }

  /** Counts work for a shard, or with a negative amount its end. */
  public void add(int shard, long amount) {
    if (shard >= used.length) {
      used = Arrays.copyOf(used, shard + 1);
    }
    used[shard] += amount;
    total += amount;
  }

  public boolean isFull(int shard) {
    return reaches(shard, limit);
  }

  /** Whether no shard is full. */
  public boolean isUnderLimit() {
    return total < limit;
  }

  /** Whether a shard would be full under twice the limit too. */
  public boolean isOverrun(int shard) {
    return reaches(shard, 2 * limit);
  }

  private boolean reaches(int shard, long bound) {
    return total >= bound && shard < used.length && used[shard] * shards.count() >= bound;
  }

  public long total() {
    return total;
  }
}
