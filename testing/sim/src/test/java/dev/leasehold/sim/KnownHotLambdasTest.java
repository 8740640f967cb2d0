package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.world.World;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An open bug: a key that is offered more lambdas than it can take fails its other writes too. */
class KnownHotLambdasTest {
  private static final int MEMBERS = 50;
  private static final int WRITES_A_SECOND = 2000;

  @Test
  void putsBehindTheirThreadsLambdas() {
    assertThat(failedPuts(0)).isZero();

    expectedToFail("no put fails", failedPuts(0.05) == 0);
  }

  private static int failedPuts(double lambdas) {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true))) {
      List<AsyncTable<Long>> tables =
          cluster.services.stream()
              .map(each -> each.leasehold().table("blob", Codecs.int64()).async())
              .toList();
      Offered others = new Offered(world);
      tables.forEach(table -> others.add(table.put("bank", 0L)));
      world.runFor(2 * SECOND);
      cluster.network.addRoundTrip(100 * MILLISECOND);

      Offered puts = new Offered(world);
      for (int call = 0; call < 6 * WRITES_A_SECOND; call++) {
        AsyncTable<Long> table = world.pick(tables);
        if (world.chance(lambdas)) {
          others.add(table.update("bank", old -> 2L));
        } else {
          puts.add(table.put("bank", 1L));
        }
        world.runFor(SECOND / WRITES_A_SECOND);
      }
      world.runFor(4 * SECOND);
      return puts.failed();
    }
  }
}
