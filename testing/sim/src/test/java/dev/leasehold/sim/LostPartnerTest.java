package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers that wait for a lost owner hold up no other key of the living one. */
class LostPartnerTest {
  private static final int PAIRS = 20;
  private static final int QUIET_KEY = 2 * PAIRS;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void theLivingOwnersOtherKeysStayQuick(int seed) {
    World world = new World(seed, null);
    try (Cluster cluster =
        new Cluster(world, Mix.plain(3, QUIET_KEY + 1, MovePolicy.NEVER_MOVE, true))) {
      Service caller = cluster.services.get(2);
      for (int key = 0; key <= QUIET_KEY; key++) {
        cluster.await(
            cluster.services.get(key % 2), cluster.request(Kind.PUT, Temper.WILLING, key), null);
        cluster.await(caller, cluster.request(Kind.COMMAND, Temper.WILLING, key), null);
      }
      List<Long> tookMillis = new ArrayList<>();
      for (int i = 0; i < 5000; i++) {
        if (i == 500) {
          cluster.services.get(1).machine().pause(60 * SECOND);
        }
        int from = 2 * world.random().nextInt(PAIRS);
        int to = 2 * world.random().nextInt(PAIRS) + 1;
        var unused =
            cluster
                .request(Kind.TRANSFER, Temper.REFUSING, from, to)
                .call(caller.leasehold(), null);
        if (i % 5 == 0) {
          long beganNanos = world.now();
          unused =
              cluster
                  .request(Kind.COMMAND, Temper.REFUSING, QUIET_KEY)
                  .call(caller.leasehold(), null)
                  .whenComplete(
                      (result, failure) ->
                          tookMillis.add((world.now() - beganNanos) / MILLISECOND));
        }
        world.runFor(2 * MILLISECOND);
      }
      world.runFor(4 * SECOND);

      assertThat(tookMillis).hasSize(1000);
      assertThat(tookMillis.stream().mapToLong(millis -> millis).max().orElseThrow())
          .isLessThan(300);
    }
  }
}
