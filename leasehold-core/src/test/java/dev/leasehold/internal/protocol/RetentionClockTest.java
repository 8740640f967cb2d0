package dev.leasehold.internal.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetentionClockTest {
  private static final long RETENTION_MILLIS = 100_000;
  private static final long AHEAD_MILLIS = 50_000;

  private long nowMillis = 1_700_000_000_000L;
  private long nanos = -Timing.SECOND_NANOS;
  private RetentionClock clock = new RetentionClock(nowMillis, nanos);

  private void write(long aheadMillis) {
    Row row = new Row(1, nowMillis + aheadMillis, new byte[0], null);
    Commit.Write write = new Commit.Write(new Key("table", "ada"), 1, row, List.of());
    clock.wrote(new Commit(1, 1, 0, List.of(write)), nanos);
  }

  private void pass(long millis) {
    nowMillis += millis;
    nanos += millis * Timing.MILLISECOND_NANOS;
  }

  private long readAt(long aheadMillis) {
    return clock.millis(nowMillis + aheadMillis, nanos, RETENTION_MILLIS);
  }

  @Test
  void aNewProcessWaitsForAWriteOrForTheRetention() {
    assertThat(readAt(0)).isZero();
    pass(RETENTION_MILLIS);
    assertThat(readAt(0)).isEqualTo(nowMillis);
  }

  @Test
  void anOldIdHoldsNothingBackBesideFreshOnes() {
    write(0);
    pass(1000);
    write(-AHEAD_MILLIS);
    assertThat(readAt(0)).isEqualTo(nowMillis);
  }

  @Test
  void anIdThatWasDatedAheadIsForgotten() {
    write(AHEAD_MILLIS);
    pass(RETENTION_MILLIS);
    write(0);
    assertThat(readAt(AHEAD_MILLIS)).isEqualTo(nowMillis);
  }

  @Test
  void aStepOfAllClocksCountsOnceItHasLasted() {
    write(0);
    for (long passed = 0; passed <= 2 * RETENTION_MILLIS + 2000; passed += 1000) {
      long aheadMillis = passed == 0 ? 0 : AHEAD_MILLIS;
      write(aheadMillis);
      long leadMillis = readAt(aheadMillis) - nowMillis;
      assertThat(passed > RETENTION_MILLIS || leadMillis == 0).isTrue();
      pass(1000);
    }
    assertThat(readAt(AHEAD_MILLIS)).isEqualTo(nowMillis + AHEAD_MILLIS);
  }

  @Test
  void aFollowerThatFirstReadsItAfterAStepDoesNotBelieveThat() {
    pass(3 * RETENTION_MILLIS);
    write(AHEAD_MILLIS);
    assertThat(readAt(AHEAD_MILLIS)).isEqualTo(nowMillis);
    pass(RETENTION_MILLIS - 1);
    assertThat(readAt(AHEAD_MILLIS)).isEqualTo(nowMillis);
    pass(1);
    assertThat(readAt(AHEAD_MILLIS)).isEqualTo(nowMillis + AHEAD_MILLIS);
  }

  @Test
  void aClockThatWasBrieflyBehindHoldsNothingBack() {
    write(0);
    assertThat(readAt(0)).isEqualTo(nowMillis);
    assertThat(readAt(-AHEAD_MILLIS)).isEqualTo(nowMillis - AHEAD_MILLIS);
    assertThat(readAt(0)).isEqualTo(nowMillis);
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void aClockThatIsAheadFromTheStartAlongWithACallers() {
    clock = new RetentionClock(nowMillis + AHEAD_MILLIS, nanos);
    write(0);
    write(AHEAD_MILLIS);
    assertThat(readAt(AHEAD_MILLIS))
        .as("This now holds, so take it off the known issues: no receipt goes early")
        .isGreaterThan(nowMillis);
  }
}
