package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class KnownRefillIssuesTest {
  @Test
  void theLogIsKeptForARefillOfAnyLength() {
    Snapshots snapshots = new Snapshots(TestGroup.SNAPSHOT_BYTES, 0);
    int cuts = 0;

    for (long halfHours = 1; halfHours <= 48; halfHours++) {
      long now = Duration.ofMinutes(30 * halfHours).toNanos();
      snapshots.logIsNeeded(now);
      cuts += snapshots.begin(now) == Snapshots.Kind.REGULAR ? 1 : 0;
    }

    assertThat(cuts).as("This now holds, so take it off the known issues").isGreaterThan(1);
  }
}
