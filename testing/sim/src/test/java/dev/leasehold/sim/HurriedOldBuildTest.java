package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Leasehold;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class HurriedOldBuildTest extends Stage {
  @Test
  void aKeyLeavesAnOwnerWithoutAStoreForACallerWithAShortTimeoutAndNoProcedure() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    c.crash();
    Service old = cluster.replace(c, true);
    assertThat(world.runUntil(old::up, 5 * SECOND)).isTrue();
    write(old);
    write(old);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);
    Leasehold hurried = old.leasehold().withTimeout(Duration.ofMillis(500));

    for (int i = 0; i < 20; i++) {
      var unused = cluster.request(Kind.COMMAND, Temper.REFUSING, 0).call(hurried, null);
      world.runFor(500 * MILLISECOND);
    }

    assertThat(cluster.ownerOf(0)).isSameAs(old);
  }
}
