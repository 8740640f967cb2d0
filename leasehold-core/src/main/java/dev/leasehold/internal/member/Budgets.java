package dev.leasehold.internal.member;

import java.util.ArrayList;
import java.util.List;

/**
 * A budget for small values and one for large ones, so that the small never wait for the large.
 * Each shard has its {@linkplain Quota share} of both.
 */
public final class Budgets {
  private static final int LARGE_BYTES = 16 << 10;

  private record OfShard(ByteBudget small, ByteBudget large) {}

  private final Quota small;
  private final Quota large;
  private final List<OfShard> shards = new ArrayList<>();

  public Budgets(Context context) {
    small = new Quota(context.shards, context.settings.bytesUnderWay());
    large = new Quota(context.shards, context.settings.bytesUnderWay());
  }

  public static boolean isLarge(long bytes) {
    return bytes >= LARGE_BYTES;
  }

  /** Returns the budget for work on a value of this size. */
  public ByteBudget of(int shard, long bytes) {
    for (int next = shards.size(); next <= shard; next++) {
      shards.add(new OfShard(new ByteBudget(small, next), new ByteBudget(large, next)));
    }
    return isLarge(bytes) ? shards.get(shard).large : shards.get(shard).small;
  }
}
