package dev.leasehold.sim.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.sim.world.World;
import org.junit.jupiter.api.Test;

class StallsTest {
  @Test
  void onlyTimeThatHasPassedCountsAndOverlapsCountOnce() {
    World world = new World(1, null);
    Stalls stalls = new Stalls(world);
    stalls.begin(100);
    world.runFor(40);
    stalls.begin(10);
    stalls.begin(80);
    assertThat(stalls.soFarNanos()).isEqualTo(40);

    world.runFor(500);
    stalls.begin(30);
    world.runFor(500);
    assertThat(stalls.soFarNanos()).isEqualTo(150);
  }
}
