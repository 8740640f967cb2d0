package dev.leasehold.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  private static long search(long start, long capacity) {
    return RateSearch.best(steps(start, capacity));
  }

  private static NavigableMap<Long, Boolean> steps(long start, long capacity) {
    NavigableMap<Long, Boolean> held = new TreeMap<>();
    for (var rate = OptionalLong.of(start); rate.isPresent(); rate = RateSearch.next(held)) {
      assertThat(held.put(rate.getAsLong(), rate.getAsLong() <= capacity)).isNull();
    }
    return held;
  }

  @Test
  void aGoodGuessTakesFewStepsAndNoneFarAboveIt() {
    assertThat(steps(700_000, 730_000).keySet()).hasSize(4).allMatch(rate -> rate <= 875_000);
    assertThat(steps(800_000, 730_000)).hasSize(4);
  }

  @Test
  void findsTheCapacityFromBelowAndFromAbove() {
    assertThat(search(10_000, 730_000)).isBetween(675_000L, 730_000L);
    assertThat(search(3_000_000, 730_000)).isBetween(675_000L, 730_000L);
  }

  @Test
  void givesUpOnLimitsThatNoRateHolds() {
    assertThat(search(10_000, 0)).isZero();
  }
}
