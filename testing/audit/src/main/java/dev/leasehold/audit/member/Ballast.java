package dev.leasehold.audit.member;

import java.util.Random;

/**
 * The padding before and after a value's content, which follows from its key and its stamp.
 *
 * <p>Most of it stays the same from write to write, so that the store is sent patches. Each side
 * grows and shrinks at its inner end, and has one mark that is usually near that end but can be
 * anywhere. A few busy keys go back and forth across the size at which the guide says that
 * functions run on a second thread.
 */
record Ballast(String front, String back) {
  private static final int LARGE = 128 << 10;
  private static final int HEAVY_KEYS = 4;
  private static final int LEAST = 500;

  /** Letters with no pattern, so that a stretch in the wrong place shows. */
  private static final String TEXT =
      new Random(0)
          .ints(5L * LARGE, 'a', 'z' + 1)
          .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
          .toString();

  static Ballast of(int world, int key, long stamp) {
    Random random = new Random(stamp);
    int length = length(world, key, stamp);
    int front = length / 2 - random.nextInt(20);
    int back = length - front;
    int start = world * key;
    int end = TEXT.length() - start;
    return new Ballast(
        marked(TEXT.substring(start, start + front), front - 1 - depth(front, random)),
        marked(TEXT.substring(end - back, end), depth(back, random)));
  }

  /** Throws unless this is what that write stored. */
  void check(int world, int key, long stamp) {
    if (!equals(of(world, key, stamp))) {
      throw new AssertionError("the value of " + stamp + " came back damaged");
    }
  }

  private static int depth(int length, Random random) {
    return random.nextInt(random.nextInt(10) == 0 ? length : 40);
  }

  private static String marked(String text, int place) {
    return text.substring(0, place) + '#' + text.substring(place + 1);
  }

  private static int length(int world, int key, long stamp) {
    int small = LEAST + (int) (stamp % 100);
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
