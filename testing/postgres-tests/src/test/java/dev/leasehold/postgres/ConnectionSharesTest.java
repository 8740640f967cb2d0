package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionSharesTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 8, 32})
  void waitingErasuresAndLoadsLeaveAQuarterToCommits(int connected) {
    int taken =
        Connections.limit(Lane.Kind.ERASURES, connected)
            + Connections.limit(Lane.Kind.LOADS, connected);
    assertThat(connected - taken).isGreaterThanOrEqualTo(connected / 4);
  }
}
