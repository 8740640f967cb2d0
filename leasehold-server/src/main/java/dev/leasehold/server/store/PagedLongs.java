package dev.leasehold.server.store;

import java.util.Arrays;

/** An array of numbers in small pieces, so that the heap needs no long free stretch for it. */
final class PagedLongs {
  private static final int PAGE_BITS = 12;
  private static final int PAGE_LENGTH = 1 << PAGE_BITS;

  final int length;
  private final long[][] pages;

  /** Makes so many zeros. */
  PagedLongs(int length) {
    this.length = length;
    pages = new long[(length + PAGE_LENGTH - 1) >> PAGE_BITS][];
    Arrays.setAll(pages, unused -> new long[Math.min(length, PAGE_LENGTH)]);
  }

  long get(int index) {
    return pages[index >> PAGE_BITS][index & (PAGE_LENGTH - 1)];
  }

  void set(int index, long value) {
    pages[index >> PAGE_BITS][index & (PAGE_LENGTH - 1)] = value;
  }
}
