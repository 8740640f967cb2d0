package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.Priority;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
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

      assertThat(calls).allMatch(OverrunShardTest::hasSucceeded);
    }
  }

  /** An open bug of the known issues. A member that took no part in the overrun is the control. */
  @Test
  void aLeaderThatFreezesDuringTheOverrun() {
    List<CompletableFuture<?>> controls = new ArrayList<>();
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (long seed = 1; seed <= 4; seed++) {
      try (Fleet fleet = new Fleet(seed, AsyncTable::get)) {
        Service spared = fleet.cluster.services.get(0);
        fleet.callers.remove(spared);
        // Other calls are braked before they can make so long a queue.
        fleet.priority = Priority.HIGH;
        freezeOverrunLeader(fleet);
        for (int i = 0; i < 40; i++) {
          controls.add(fleet.callAt(spared));
          calls.add(fleet.callAt(fleet.world.pick(fleet.callers)));
          fleet.world.runFor(100 * MILLISECOND);
        }
        fleet.world.runFor(3 * SECOND);
      }
    }
    assertThat(controls).allMatch(OverrunShardTest::hasSucceeded);

    expectedToFail("all leave it in time", calls.stream().allMatch(OverrunShardTest::hasSucceeded));
  }

  /** Only the leader is slow, so that its successor has nothing to work off. */
  private static void freezeOverrunLeader(Fleet fleet) {
    Machine leader = fleet.cluster.servers.shardGroups.get(0).leader().machine();
    fleet.cluster.servers.storeMachines.forEach(
        machine -> machine.runOn(fleet.core, machine.equals(leader) ? FOREVER : 0));
    fleet.offer(600, 8);
    boolean[] hasReported = {false};
    fleet.cluster.network.watch(
        packet ->
            hasReported[0] |=
                packet.from().equals(leader)
                    && packet.message() instanceof Reply reply
                    && reply.queuedMillis() >= 1500,
        20 * SECOND);
    for (int i = 0; i < 600 * 20 && !hasReported[0]; i++) {
      var unused = fleet.callAt(fleet.world.pick(fleet.callers));
      fleet.world.runFor(SECOND / 600);
    }
    leader.pause(60 * SECOND);
  }

  private static boolean hasSucceeded(CompletableFuture<?> call) {
    return call.isDone() && !call.isCompletedExceptionally();
  }

  private static final class Fleet implements AutoCloseable {
    private final World world;
    private final Cluster cluster;
    private final Cores core;
    private final List<Service> callers;
    private final BiFunction<AsyncTable<Long>, String, CompletableFuture<?>> call;
    private int keys;
    int succeeded;
    Priority priority = Priority.NORMAL;

    Fleet(long seed, BiFunction<AsyncTable<Long>, String, CompletableFuture<?>> call) {
      this.call = call;
      world = new World(seed, null);
      cluster = new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true));
      world.runFor(2 * SECOND);
      callers = new ArrayList<>(cluster.services);
      core = new Cores(world, 1, 0, 2 * MILLISECOND);
      cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));
    }

    /** Calls for new keys at a rate. */
    List<CompletableFuture<?>> offer(int rate, int seconds) {
      List<CompletableFuture<?>> calls = new ArrayList<>();
      for (int i = 0; i < rate * seconds; i++) {
        calls.add(callAt(world.pick(callers)));
        world.runFor(SECOND / rate);
      }
      return calls;
    }

    CompletableFuture<?> callAt(Service member) {
      AsyncTable<Long> table =
          member.leasehold().table("blob", Codecs.int64()).withPriority(priority).async();
      return call.apply(table, "cold" + keys++).thenRun(() -> succeeded++);
    }

    boolean allSucceed(int rate, int seconds) {
      List<CompletableFuture<?>> calls = offer(rate, seconds);
      world.runFor(SECOND / 2);
      return calls.stream().allMatch(OverrunShardTest::hasSucceeded);
    }

    @Override
    public void close() {
      cluster.close();
    }
  }
}
