package dev.leasehold.lab.run;

import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;

/**
 * Finds the highest rate that holds some limits: by growing strides, and then by halving the gap.
 */
final class RateSearch {
  private static final double PRECISION = 1.08;
  private static final double FIRST_STRIDE = 1.25;
  private static final double LONGEST_STRIDE = 2;
  private static final int LOWEST_RATE = 100;

  private RateSearch() {}

  /**
   * Returns the next rate to try, or nothing once the highest that held is the answer.
   *
   * @param held whether each rate so far held. One that failed below one that held is taken as
   *     noise.
   */
  static OptionalLong next(NavigableMap<Long, Boolean> held) {
    long best = best(held);
    // The first rate is often a good guess, and one far too high leaves a backlog to clear.
    double stride = Math.min(LONGEST_STRIDE, FIRST_STRIDE * held.lastKey() / held.firstKey());
    if (best == 0) {
      long lower = rounded(held.firstKey() / stride);
      return lower < LOWEST_RATE || held.firstKey() * 8 <= held.lastKey()
          ? OptionalLong.empty()
          : OptionalLong.of(lower);
    }
    Long failed = held.higherKey(best);
    if (failed == null) {
      return OptionalLong.of(rounded(best * stride));
    }
    return failed <= best * PRECISION
        ? OptionalLong.empty()
        : OptionalLong.of(rounded(Math.sqrt((double) best * failed)));
  }

  /** Returns the highest rate that held, or 0. */
  static long best(NavigableMap<Long, Boolean> held) {
    return held.descendingMap().entrySet().stream()
        .filter(Map.Entry::getValue)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(0);
  }

  /** Rounds to three digits. */
  static long rounded(double rate) {
    double unit = Math.pow(10, Math.max(0, Math.floor(Math.log10(rate)) - 2));
    return (long) (Math.rint(rate / unit) * unit);
  }
}
