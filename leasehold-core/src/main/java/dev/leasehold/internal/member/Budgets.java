package dev.leasehold.internal.member;

/** A budget for small values and one for large ones, so that the small never wait for the large. */
public final class Budgets {
  private static final int LARGE_BYTES = 16 << 10;

  private final ByteBudget small;
  private final ByteBudget large;

  public Budgets(MemberSettings settings) {
    small = new ByteBudget(settings.bytesUnderWay());
    large = new ByteBudget(settings.bytesUnderWay());
  }

  public static boolean isLarge(long bytes) {
    return bytes >= LARGE_BYTES;
  }

  public ByteBudget forSize(long bytes) {
    return isLarge(bytes) ? large : small;
  }
}
