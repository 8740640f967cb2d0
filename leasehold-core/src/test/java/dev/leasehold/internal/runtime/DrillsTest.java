package dev.leasehold.internal.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DrillsTest {
  /** The thread runs for 3 ms at a time, and then waits for its core. */
  @ParameterizedTest
  @CsvSource({"0, true", "500, true", "3000, false", "100000, false"})
  void aDrillWaitsWhileItsThreadWouldShareACore(long waitMicros, boolean begins) {
    AtomicLong readings = new AtomicLong();

    boolean spare =
        Drills.hasCpuToSpare(
            () -> 1000 * (readings.incrementAndGet() + readings.get() / 3000 * waitMicros));

    assertThat(spare).isEqualTo(begins);
  }
}
