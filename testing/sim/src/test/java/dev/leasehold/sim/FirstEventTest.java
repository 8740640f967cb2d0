package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.TimerMessages.ExpectTimers;
import dev.leasehold.sim.game.Shop;
import org.junit.jupiter.api.Test;

class FirstEventTest extends Stage {
  @Test
  void aMembersFirstEventAsksNoServerForLeave() {
    cluster.network.delay(p -> p.body() instanceof ExpectTimers, 10 * SECOND, 10 * SECOND);
    sell(a, "s0");
    sell(b, "s1");
  }

  private void sell(Service through, String key) {
    assertThat(finished(Shop.open(through.leasehold()).async().apply(key, Shop.SELL, false)))
        .isCompletedWithValue(true);
  }
}
