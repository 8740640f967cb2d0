package dev.leasehold.internal.net;

/**
 * Tells whether a caller's stack has room for a turn, which an overflow would leave half done. Java
 * cannot ask how much is left, so this uses that much for a moment.
 */
final class StackProbe {
  /** A frame takes 150 to 300 bytes, since no compiler has registers for all of its arguments. */
  private static final int FRAMES = 96;

  private StackProbe() {}

  static boolean findsRoom() {
    try {
      return descend(FRAMES, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16) > 0;
    } catch (StackOverflowError e) {
      return false;
    }
  }

  private static long descend(
      int left,
      long a,
      long b,
      long c,
      long d,
      long e,
      long f,
      long g,
      long h,
      long i,
      long j,
      long k,
      long l,
      long m,
      long n,
      long o,
      long p) {
    return left == 0
        ? a + b + c + d + e + f + g + h + i + j + k + l + m + n + o + p
        : a + descend(left - 1, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p, a);
  }
}
