package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Timing;
import org.junit.jupiter.api.Test;

class SnapshotsTest {
  private static final long MIB = 1 << 20;

  private final Snapshots snapshots = new Snapshots(256 * MIB);
  private long nanos;

  @Test
  void aBusyGroupTakesOneAfterAWholeStretchOfLog() {
    assertThat(secondsUntilDue(16 * MIB)).isBetween(16, 24);
    assertThat(secondsUntilDue(16 * MIB)).isBetween(16, 24);
  }

  @Test
  void aCalmerOneTakesItAfterAMinuteAndAQuarterOfThat() {
    assertThat(secondsUntilDue(2 * MIB)).isEqualTo(61);
    assertThat(secondsUntilDue(MIB / 2)).isBetween(128, 192);
  }

  private int secondsUntilDue(long bytesPerSecond) {
    int seconds = 0;
    do {
      seconds++;
      nanos += Timing.SECOND_NANOS;
    } while (!snapshots.isDueAfter(bytesPerSecond, nanos));
    return seconds;
  }
}
