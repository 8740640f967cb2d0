package dev.leasehold.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MassFailureTest {
  private static final int OWNERS = 40;
  private static final int SURVIVORS = 20;
  private static final int KEYS = OWNERS * 25;

  @Test
  void whenFortyOwnersDieEachKeyIsClaimedOnceAndNoSurvivorExpires() {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(OWNERS + SURVIVORS, KEYS))) {
      for (int key = 0; key < KEYS; key++) {
        cluster.await(
            cluster.services.get(key % OWNERS),
            cluster.request(Kind.PUT, Temper.WILLING, key),
            null);
      }
      cluster.services.subList(0, OWNERS).forEach(Service::crash);
      List<Service> survivors = cluster.services.subList(OWNERS, OWNERS + SURVIVORS);
      List<Answer> answers = new ArrayList<>();
      for (int ask = 0; ask < 2 * KEYS; ask++) {
        world
            .pick(survivors)
            .call(cluster.request(Kind.GET, Temper.WILLING, ask % KEYS), null, answers::add);
      }
      world.runFor(250 * World.MILLISECOND);
      assertThat(answers).hasSize(2 * KEYS).allMatch(Answer::settled);
      world.runFor(4 * World.SECOND);
      for (int key = 0; key < KEYS; key++) {
        assertThat(
                cluster
                    .await(
                        world.pick(survivors), cluster.request(Kind.PUT, Temper.WILLING, key), null)
                    .settled())
            .isTrue();
      }
      // A key that was written with no owner is taken behind the call.
      world.runFor(World.SECOND);
      assertThat(survivors.stream().mapToLong(each -> each.leasehold().stats().claims()).sum())
          .isEqualTo(KEYS);
      assertThat(cluster.servers.ownership.expiries()).isEqualTo(OWNERS);
      assertThat(survivors).allMatch(Service::steady);
      cluster.history.check(KEYS);
    }
  }
}
