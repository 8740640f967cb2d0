package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** One thread has far more lambdas waiting on a key than may be out at once. */
class LambdaBacklogTest {
  private static final int LAMBDAS = 8000;

  @Test
  void eachLambdaOfABacklogRunsOnce() {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(2, 1, MovePolicy.NEVER_MOVE, true))) {
      cluster.maxInFlight = 2 * LAMBDAS;
      Service crashed = cluster.services.get(1);
      crashed.crash();
      Service caller = cluster.replace(crashed, false);
      assertThat(world.runUntil(caller::up, 5 * SECOND)).isTrue();
      assertThat(world.runUntil(counters(cluster.services.get(0)).prefer("k")::isDone, SECOND))
          .isTrue();
      AtomicInteger runs = new AtomicInteger();
      List<CompletableFuture<Long>> calls = new ArrayList<>();

      for (int i = 0; i < LAMBDAS; i++) {
        calls.add(
            counters(caller)
                .update(
                    "k",
                    count -> {
                      runs.incrementAndGet();
                      return count == null ? 1 : count + 1;
                    }));
      }

      assertThat(world.runUntil(calls.get(LAMBDAS - 1)::isDone, 4 * SECOND)).isTrue();
      assertThat(calls.get(LAMBDAS - 1)).isCompletedWithValue((long) LAMBDAS);
      assertThat(runs).hasValue(LAMBDAS);
    }
  }

  private static AsyncTable<Long> counters(Service member) {
    return member.leasehold().table("counters", Codecs.int64()).async();
  }
}
