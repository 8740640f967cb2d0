package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MovesWithoutStoreTest {
  private final World world = new World(1, null);

  @ParameterizedTest
  @EnumSource(names = {"ADAPTIVE", "ALWAYS_MOVE"})
  void readsMoveAKeyOnlyOnceItsShardIsBack(MovePolicy policy) {
    try (Cluster cluster = new Cluster(world, Mix.plain(2, 1, policy))) {
      Service owner = cluster.services.get(0);
      Service reader = cluster.services.get(1);
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, 0), null);
      cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
      world.runFor(SECOND);
      cluster.network.separate(cluster.memberMachines(), cluster.servers.storeMachines, 5 * SECOND);

      read(cluster, reader, 25);
      assertThat(cluster.ownerOf(0)).isSameAs(owner);

      world.runFor(5 * SECOND);
      read(cluster, reader, 60);
      assertThat(cluster.ownerOf(0)).isSameAs(reader);
    }
  }

  /** No check before a move could show that the link will last until its claim. */
  @ParameterizedTest
  @EnumSource(names = {"ADAPTIVE", "ALWAYS_MOVE"})
  void aKeyThatGoesToAMemberWithoutTheStoreIsWritableWithinOneTimeout(MovePolicy policy) {
    try (Cluster cluster = new Cluster(world, Mix.plain(2, 1, policy))) {
      Service owner = cluster.services.get(0);
      Service heir = cluster.services.get(1);
      cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, 0), null);
      cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
      world.runFor(SECOND);
      cluster.network.separate(List.of(heir.machine()), cluster.servers.storeMachines, 90 * SECOND);
      for (int i = 0; i < 100 && cluster.ownerOf(0) == owner; i++) {
        heir.readUnrecorded(0);
        world.runFor(50 * MILLISECOND);
      }
      assertThat(cluster.ownerOf(0)).isNotSameAs(owner);

      for (int i = 0; i < 300; i++) {
        assertThat(
                cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, 0), null).outcome())
            .as("write %d", i)
            .isEqualTo(Outcome.APPLIED);
        for (int reads = 0; reads < 4; reads++) {
          heir.readUnrecorded(0);
          world.runFor(50 * MILLISECOND);
        }
      }
    }
  }

  private void read(Cluster cluster, Service reader, int times) {
    for (int i = 0; i < times; i++) {
      assertThat(
              cluster.await(reader, cluster.request(Kind.GET, Temper.WILLING, 0), null).outcome())
          .isEqualTo(Outcome.APPLIED);
      world.runFor(50 * MILLISECOND);
    }
  }
}
