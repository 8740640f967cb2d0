package dev.leasehold.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DuplicateFilterTest {
  @Test
  void takesAnOvertakenNumberOnce() {
    DuplicateFilter seen = new DuplicateFilter();
    assertThat(List.of(1, 5, 3, 3, 5, 2, 4, 4).stream().map(seen::add))
        .containsExactly(true, true, true, false, false, true, true, false);
  }

  @Test
  void takesAsManyOvertakenNumbersAsALinkCanHoldLargeMessages() {
    DuplicateFilter seen = new DuplicateFilter();
    assertThat(LongStream.rangeClosed(1, 700).filter(i -> seen.add(2 * i)).count()).isEqualTo(700);
    assertThat(LongStream.rangeClosed(1, 700).filter(i -> seen.add(2 * i - 1)).count())
        .isEqualTo(700);
  }

  @Test
  void neverTakesANumberTwice() {
    Random random = new Random(1);
    DuplicateFilter seen = new DuplicateFilter();
    Set<Long> taken = new HashSet<>();
    for (int i = 0; i < 100_000; i++) {
      long number = 1L + i / 2 + random.nextInt(500);
      if (seen.add(number)) {
        assertThat(taken.add(number)).isTrue();
      }
    }
    assertThat(taken).hasSizeGreaterThan(5_000);
  }
}
