package dev.leasehold.audit.member;

/**
 * The padding of a value, which follows from its key and its stamp. A few busy keys go back and
 * forth across the size at which the guide says that functions run on a second thread.
 */
final class Ballast {
  private static final int LARGE = 128 << 10;
  private static final int HEAVY_KEYS = 4;

  private Ballast() {}

  static String of(int world, int key, long stamp) {
    return Character.toString('a' + (int) (stamp % 26)).repeat(length(world, key, stamp));
  }

  /** Throws unless the padding is what that write stored. */
  static void check(String found, int world, int key, long stamp) {
    if (!found.equals(of(world, key, stamp))) {
      throw new AssertionError("the value of " + stamp + " came back damaged");
    }
  }

  private static int length(int world, int key, long stamp) {
    int small = (int) (stamp % 300);
    if (world % 32 != 1 || key >= HEAVY_KEYS) {
      return stamp % 499 == 0 ? LARGE : small;
    }
    return switch ((int) (stamp % 7)) {
      case 0, 1 -> small;
      case 2 -> LARGE - small;
      default -> stamp % 101 == 0 ? 8 * LARGE : LARGE + small;
    };
  }
}
