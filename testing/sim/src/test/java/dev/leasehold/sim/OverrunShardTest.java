package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All of the store's replicas share one core, which carries 250 requests a second. They are offered
 * so many more that their turns outlast the callers' timeout.
 */
class OverrunShardTest {
  private static final int MEMBERS = 24;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void readsGetMostOfWhatItCanDoAndAllOfThemSucceedOnceTheyAreFewer(long seed) {
    try (Fleet fleet = new Fleet(seed, AsyncTable::get)) {
      fleet.offer(600, 35);
      int before = fleet.succeeded;
      fleet.offer(600, 10);
      assertThat(fleet.succeeded - before).isGreaterThan(10 * 250 / 2);

      fleet.offer(20, 5);
      assertThat(fleet.allSucceed(20, 20)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void writesSucceedOnceTheyAreFewer(long seed) {
    try (Fleet fleet = new Fleet(seed, (table, key) -> table.put(key, 1L))) {
      fleet.offer(600, 45);

      fleet.offer(20, 30);
      assertThat(fleet.allSucceed(20, 20)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aLeaderThatFreezesSoonAfterwardsIsLeftInTime(long seed) {
    try (Fleet fleet = new Fleet(seed, AsyncTable::get)) {
      fleet.offer(600, 4);
      fleet.world.runFor(25 * SECOND);

      fleet.cluster.servers.shardGroups.get(0).leader().machine().pause(60 * SECOND);
      List<CompletableFuture<?>> calls = fleet.offer(20, 2);
      fleet.world.runFor(3 * SECOND);

      assertThat(calls).allMatch(each -> each.isDone() && !each.isCompletedExceptionally());
    }
  }

  private static final class Fleet implements AutoCloseable {
    private final World world;
    private final Cluster cluster;
    private final BiFunction<AsyncTable<Long>, String, CompletableFuture<?>> call;
    private int keys;
    int succeeded;

    Fleet(long seed, BiFunction<AsyncTable<Long>, String, CompletableFuture<?>> call) {
      this.call = call;
      world = new World(seed, null);
      cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true));
      world.runFor(2 * SECOND);
      Cores core = new Cores(world, 1, 0, 2 * MILLISECOND);
      cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));
    }

    /** Calls for new keys at a rate. */
    List<CompletableFuture<?>> offer(int rate, int seconds) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int i = 0; i < rate * seconds; i++) {
        AsyncTable<Long> table =
            world.pick(cluster.services).leasehold().table("blob", Codecs.int64()).async();
        calls.add(call.apply(table, "cold" + keys++).thenRun(() -> succeeded++));
        world.runFor(SECOND / rate);
      }
      return calls;
    }

    boolean allSucceed(int rate, int seconds) {
      List<CompletableFuture<?>> calls = offer(rate, seconds);
      world.runFor(SECOND / 2);
      return calls.stream().allMatch(each -> each.isDone() && !each.isCompletedExceptionally());
    }

    @Override
    public void close() {
      cluster.close();
    }
  }
}
