package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A coordinator that is cut off from its group goes on answering with the map that it had. */
class StaleFollowerTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void everyMemberFindsTheKeysOfARemovedShard(int cutOff) {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(12, 1, MovePolicy.NEVER_MOVE, false))) {
      assertThat(world.runUntil(() -> cluster.services.stream().allMatch(Service::up), 5 * SECOND))
          .isTrue();
      List<Machine> coordinators = cluster.servers.coordinatorMachines;
      Machine stale = coordinators.get(cutOff);
      cluster.network.separate(
          List.of(stale),
          coordinators.stream().filter(each -> each != stale).toList(),
          120 * SECOND);
      world.runFor(2 * SECOND);

      Operator operator = new Operator(cluster);
      operator.removeShards(List.of(cluster.servers.layout.shardMap().groupOf(Request.key(0))));
      assertThat(world.runUntil(operator::idle, 30 * SECOND)).isTrue();

      for (Service member : cluster.services) {
        Request write = cluster.request(Request.Kind.COMMAND, Temper.WILLING, 0);
        assertThat(cluster.await(member, write, null).outcome()).isEqualTo(Outcome.APPLIED);
        cluster.await(member, cluster.request(Request.Kind.RELEASE, Temper.WILLING, 0), null);
      }
      cluster.history.check(1);
    }
  }
}
