package dev.leasehold.internal.cluster;

import java.util.Map;
import java.util.TreeMap;

/** The numbers that have come from a sender that counts upwards, in little space. */
final class DuplicateFilter {
  /**
   * Each large call that small ones pass leaves a gap until it comes. A sender holds up to 512 of
   * them for one peer, and the sockets hold some more.
   */
  private static final int MAX_GAPS = 1024;

  /**
   * The runs of numbers below {@link #highest} that are still to come: first to last, inclusive.
   */
  private final TreeMap<Long, Long> gaps = new TreeMap<>();

  private long highest;

  /** Returns true if the number is new. It may return false for one that is very late. */
  boolean add(long number) {
    if (number > highest) {
      addGap(highest + 1, number - 1);
      highest = number;
      return true;
    }
    Map.Entry<Long, Long> gap = gaps.floorEntry(number);
    if (gap == null || gap.getValue() < number) {
      return false;
    }
    gaps.remove(gap.getKey());
    addGap(gap.getKey(), number - 1);
    addGap(number + 1, gap.getValue());
    return true;
  }

  private void addGap(long first, long last) {
    if (first <= last) {
      gaps.put(first, last);
      if (gaps.size() > MAX_GAPS) {
        gaps.pollFirstEntry();
      }
    }
  }
}
