package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReceiptFiltersTest {
  private static final int IN_PERIOD = 50_000;

  @ParameterizedTest
  @ValueSource(longs = {0, 200, 30_000, 150_000, 1 << 20})
  void noReceiptIsEverDeniedAndTheMemoryIsBounded(long mostBytes) {
    ReceiptFilters filters = new ReceiptFilters(mostBytes);
    for (long period : new long[] {5, 6, 4, 7}) {
      fill(filters, period);
      assertThat(filters.bytes()).isLessThanOrEqualTo(mostBytes);
    }
    for (long period = 4; period <= 7; period++) {
      assertThat(filters.candidates(keys(period, 0))).hasSize(IN_PERIOD);
    }
    filters.dropUpTo(7);
    assertThat(filters.bytes()).isZero();
  }

  @Test
  void aReceiptCountsAtOnceAmongThoseOfOtherPeriods() {
    ReceiptFilters filters = new ReceiptFilters(1 << 20);
    filters.begin(5);
    filters.begin(6);
    for (byte[] key : keys(6, 0)) {
      filters.add(key);
      byte[] inEmpty = ReceiptLayout.inPeriod(5, key);
      byte[] inUnseen = ReceiptLayout.inPeriod(4, key);
      assertThat(filters.candidates(List.of(inEmpty, key, inUnseen))).containsExactly(1, 2);
    }
  }

  @Test
  void aPeriodThatWasNotSeenFromItsBeginningProvesNothing() {
    ReceiptFilters filters = new ReceiptFilters(1 << 20);
    keys(5, 0).forEach(filters::add);
    assertThat(filters.candidates(keys(5, IN_PERIOD))).hasSize(IN_PERIOD);
  }

  @Test
  void fewAbsentOnesPassAndTheNewestPeriodKeepsItsRoom() {
    ReceiptFilters filters = new ReceiptFilters(150_000);
    fill(filters, 5);
    fill(filters, 6);
    assertThat(filters.candidates(keys(6, IN_PERIOD))).hasSizeLessThan(IN_PERIOD / 20);
    assertThat(filters.candidates(keys(5, IN_PERIOD))).hasSize(IN_PERIOD);
  }

  private static void fill(ReceiptFilters filters, long period) {
    filters.begin(period);
    keys(period, 0).forEach(filters::add);
  }

  private static List<byte[]> keys(long period, int first) {
    return IntStream.range(first, first + IN_PERIOD)
        .mapToObj(
            i ->
                ReceiptLayout.receiptKey(
                    period, new Key("t", "k" + i % 7), RequestId.of("n" + i, Instant.EPOCH)))
        .toList();
  }
}
