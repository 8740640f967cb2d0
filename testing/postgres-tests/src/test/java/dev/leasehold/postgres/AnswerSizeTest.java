package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AnswerSizeTest {
  private static final int OFFERED = 256;

  private final AnswerSize size = new AnswerSize();

  @Test
  void batchesShrinkToWhatAFullLinkSoonCarriesAndGrowOnceItIsFree() {
    size.answered(1, 100, millis(1));
    assertThat(settledRows(2000, 1, 5)).isBetween(16, 40);
    assertThat(settledRows(2000, 1, 0)).isEqualTo(OFFERED);
  }

  @Test
  void aDistantDatabaseKeepsItsBatches() {
    assertThat(settledRows(2000, 600, 0)).isEqualTo(OFFERED);
  }

  @Test
  void soDoSmallValuesHoweverSlowTheyAre() {
    size.answered(1, 100, millis(1));
    assertThat(settledRows(100, 900, 5)).isEqualTo(OFFERED);
  }

  private int settledRows(long rowBytes, long callMillis, long rowMillis) {
    for (int i = 0; i < 30; i++) {
      int rows = size.fitting(OFFERED);
      size.answered(rows, rows * rowBytes, millis(callMillis + rows * rowMillis));
    }
    return size.fitting(OFFERED);
  }

  private static long millis(long millis) {
    return TimeUnit.MILLISECONDS.toNanos(millis);
  }
}
