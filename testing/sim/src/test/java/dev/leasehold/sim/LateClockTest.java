package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LateClockTest extends Stage {
  @Test
  void theWritesOfAMemberThatIsBehindByMoreThanTheRetentionSettle() {
    write(b);
    b.machine().jumpWallClock(-Mix.DAY.multipliedBy(2).toMillis());
    world.runFor(5 * SECOND);

    assertThat(cluster.await(b, purchase(), null).settled()).isTrue();
  }
}
