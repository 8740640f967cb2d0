package dev.leasehold.internal.member;

/**
 * A budget for small values and one for large ones, so that the small never wait for the large.
 * Each shard has its {@linkplain Quota share} of both.
 */
public final class Budgets {
  private static final int LARGE_BYTES = 16 << 10;

  private final Quota small;
  private final Quota large;

  public Budgets(Context context) {
    small = new Quota(context.shards, context.settings.bytesUnderWay());
    large = new Quota(context.shards, context.settings.bytesUnderWay());
  }

  public static boolean isLarge(long bytes) {
    return bytes >= LARGE_BYTES;
  }

  /** Returns the budget for work on a value of this size. */
  public ByteBudget of(int shard, long bytes) {
    return (isLarge(bytes) ? large : small).budgetOf(shard);
  }
}
