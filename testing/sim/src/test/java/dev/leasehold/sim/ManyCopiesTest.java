package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.key.Transition;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import org.junit.jupiter.api.Test;

class ManyCopiesTest {
  /** A member takes no key while 2,000 have work under way. */
  private static final int KEYS = 2040;

  @Test
  void keysThatOnlyHaveCopiesLeaveRoomToTakeOthers() {
    World world = new World(1, null);
    try (Cluster cluster =
        new Cluster(world, Mix.plain(2, KEYS + 8, MovePolicy.NEVER_MOVE, true))) {
      Service owner = cluster.services.get(0);
      for (int key = 0; key < KEYS; key++) {
        cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
        cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
      }
      for (int read = 0; read < 150 * KEYS; read++) {
        cluster.services.get(1).readUnrecorded(read % KEYS);
        world.runFor(read % 100 == 0 ? 2 * MILLISECOND : 0);
      }
      world.runFor(SECOND);
      assertThat(cluster.counts.get(Service.countOf(Transition.SHARE)))
          .isGreaterThanOrEqualTo(KEYS);

      for (int key = KEYS; key < KEYS + 8; key++) {
        assertThat(
                cluster
                    .await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null)
                    .outcome())
            .isEqualTo(Outcome.APPLIED);
      }
    }
  }
}
