package dev.leasehold.lab.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class FaultOptionsTest {
  private static final long WARM_AT = 1_000;

  @Test
  void aZoneIsLostAfterTheSteadySeconds() {
    FaultOptions options = FaultOptions.of(Fault.KILL_ZONE);
    options.steadySeconds = 40;
    assertThat(options.planLossOfZone(WARM_AT, 60)).hasValue(WARM_AT + 40);
  }

  @Test
  void aGivenTimeStandsUnlessItFallsInTheWarmUp() {
    FaultOptions options = FaultOptions.of(Fault.PAUSE_ZONE);
    options.killAtSeconds = WARM_AT + 100;
    assertThat(options.planLossOfZone(WARM_AT, 60)).hasValue(WARM_AT + 100);
    assertThatThrownBy(() -> options.planLossOfZone(WARM_AT + 100, 60))
        .hasMessageContaining("too early");
  }

  @Test
  void otherFaultsPlanNoLoss() {
    assertThat(FaultOptions.of(Fault.KILL_OWNER).planLossOfZone(WARM_AT, 60)).isEmpty();
  }
}
