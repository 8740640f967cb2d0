package dev.leasehold.lab.history;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Subsets of at most 64 things, as bit masks. */
final class Subsets {
  private Subsets() {}

  /**
   * Returns every subset of the values whose exclusive or is the target, by Gaussian elimination.
   */
  static List<Long> withXor(long[] values, long target) {
    // For each leading bit: a combination of the values, and the subset that gives it.
    long[] combination = new long[Long.SIZE];
    long[] subsetOf = new long[Long.SIZE];
    List<Long> givingZero = new ArrayList<>(List.of(0L));
    for (int i = 0; i <= values.length; i++) {
      boolean isTarget = i == values.length;
      long rest = isTarget ? target : values[i];
      long subset = isTarget ? 0 : 1L << i;
      while (rest != 0 && combination[Long.numberOfLeadingZeros(rest)] != 0) {
        subset ^= subsetOf[Long.numberOfLeadingZeros(rest)];
        rest ^= combination[Long.numberOfLeadingZeros(rest)];
      }
      if (rest != 0) {
        combination[Long.numberOfLeadingZeros(rest)] = rest;
        subsetOf[Long.numberOfLeadingZeros(rest)] = subset;
        continue;
      }
      long found = subset;
      List<Long> variants = givingZero.stream().map(zero -> zero ^ found).toList();
      if (isTarget) {
        return variants;
      }
      givingZero.addAll(variants);
    }
    return List.of();
  }

  static <T> List<T> select(List<T> things, long subset) {
    return IntStream.range(0, things.size())
        .filter(i -> (subset >>> i & 1) != 0)
        .mapToObj(things::get)
        .toList();
  }
}
