package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Priority;
import dev.leasehold.sim.world.Cores;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Calls of two priorities share a key, an owner or a shard that cannot carry both. */
class PriorityTest extends SlowMembers {
  private final Offered favoured = new Offered(world);
  private int calls;

  /** They come from the same threads as the others, so they also wait behind those. */
  @Test
  void onAKeyThatIsOfferedTenTimesWhatItCanDo() {
    offer(2000, 2, () -> gold(anyMember()).put("bank", 1L));

    Offered others =
        offerWithOneIn(
            20,
            40_000,
            4,
            Priority.NORMAL,
            Priority.HIGH,
            (unused, priority) -> gold(anyMember(), priority).put("bank", 1L));

    assertThat(favoured.failed()).isZero();
    assertThat(others.failed()).isGreaterThan(others.answered());
  }

  /** The favoured calls are over half of what the owner can do, and are all one member's. */
  @ParameterizedTest
  @CsvSource({"NORMAL, HIGH", "LOW, NORMAL"})
  void atAnOwnerThatOtherMembersFill(Priority lower, Priority higher) {
    for (int key = 0; key < 2000; key++) {
      quiet.add(gold(0).put("owned" + key, 0L));
      quiet.add(gold(0).prefer("owned" + key));
      world.runFor(MILLISECOND);
    }
    BiFunction<Boolean, Priority, CompletableFuture<?>> put =
        (isFavoured, priority) ->
            gold(isFavoured ? 1 : 2 + world.random().nextInt(2), priority)
                .put("owned" + world.random().nextInt(2000), 1L);
    cluster.services.get(0).machine().runOn(new Cores(world, 1, 0, 200 * MICROSECOND), FOREVER);
    offer(500, 20, () -> put.apply(world.chance(0.3), Priority.NORMAL));
    if (higher != Priority.HIGH) {
      // Only calls of high priority are safe in the first seconds.
      offer(3000, 4, () -> put.apply(false, lower));
    }

    Offered others = offerWithOneIn(20, 10_000, 5, lower, higher, put);

    assertThat(favoured.failed()).isZero();
    assertThat(others.answered()).isPositive().isLessThan(others.failed());
  }

  /** The shards can answer about 1,000 reads a second, and the flood comes all of a sudden. */
  @ParameterizedTest
  @CsvSource({"NORMAL, HIGH", "LOW, NORMAL"})
  void atAShardThatOtherMembersFill(Priority lower, Priority higher) {
    Offered others = floodTheShardsWithOneIn(40, lower, higher);

    assertThat(favoured.failed()).isZero();
    assertThat(others.answered()).isPositive().isLessThan(others.failed());
  }

  /** Without the flood, the shards answer all of these reads, and also 800 a second. */
  @ParameterizedTest
  @CsvSource({"NORMAL, HIGH", "LOW, NORMAL"})
  void atAShardThatTheFavouredCallsHalfFill(Priority lower, Priority higher) {
    floodTheShardsWithOneIn(20, lower, higher);

    assertThat(favoured.failed()).isZero();
  }

  private Offered floodTheShardsWithOneIn(int share, Priority lower, Priority higher) {
    Cores core = new Cores(world, 1, 0, 500 * MICROSECOND);
    cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));
    BiFunction<Boolean, Priority, CompletableFuture<?>> get =
        (isFavoured, priority) ->
            gold(isFavoured ? 0 : 1 + world.random().nextInt(3), priority).get("cold" + calls++);
    offer(300, 2, () -> get.apply(false, lower));

    return offerWithOneIn(share, 10_000, 5, lower, higher, get);
  }

  @Test
  void aFloodThatFillsTheProcessLeavesRoomForThem() {
    AsyncTable<Long> high = gold(0, Priority.HIGH);
    Offered flood = new Offered(world);
    for (int key = 0; key < 2 * MAX_IN_FLIGHT; key++) {
      flood.add(gold(0).put("quiet" + key % QUIET_KEYS + "/" + key, 1L));
    }
    for (int key = 0; key < MAX_IN_FLIGHT / 10; key++) {
      favoured.add(high.put("purchase" + key, 1L));
    }

    assertThat(flood.failed()).isGreaterThan(MAX_IN_FLIGHT);
    assertThat(favoured.failed()).isZero();
  }

  @Test
  void aThreadThatMakesFewCallsIsRefusedNoneBesideOneThatFloods() {
    Cores core = new Cores(world, 1, 0, 100 * MICROSECOND);
    cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));
    offer(20_000, 4, () -> gold(0).get("cold" + calls++));

    Offered flood =
        offer(
            20_000,
            3,
            () -> {
              if (calls % 200 == 0) {
                cluster.services.get(0).callFromThread(7);
                favoured.add(gold(0).get("few" + calls));
                cluster.services.get(0).callFromThread(0);
              }
              return gold(0).get("cold" + calls++);
            });
    world.runFor(3 * SECOND);

    assertThat(flood.failed()).isGreaterThan(flood.answered());
    assertThat(favoured.answered()).isEqualTo(300);
  }

  /** Turns are costly here, so the reads fit only if many share each. */
  @Test
  void readsThatFitAreAnsweredWhileNoWriteIsRefused() {
    Cores shared = new Cores(world, 2, 6 * MILLISECOND, 60 * MICROSECOND);
    cluster.services.forEach(member -> member.machine().runOn(shared, FOREVER));

    Offered reads =
        offer(12_000, 5, () -> gold(anyMember()).get("quiet" + world.random().nextInt(QUIET_KEYS)));
    world.runFor(3 * SECOND);

    assertThat(reads.failed()).isZero();
    assertThat(quiet.failed()).isZero();
  }

  @Test
  void oneThreadsWritesKeepTheirOrder() {
    List<Boolean> overtaken = new ArrayList<>();
    favoured.add(gold(1).put("serial", 0L));
    favoured.add(gold(1).prefer("serial"));
    world.runFor(SECOND);
    Offered all =
        offer(
            12_000,
            4,
            () -> {
              long number = ++calls;
              Priority priority = world.pick(List.of(Priority.values()));
              return gold(0, priority)
                  .update(
                      "serial",
                      last -> {
                        overtaken.add(last != null && last > number);
                        return number;
                      });
            });
    world.runFor(4 * SECOND);

    assertThat(all.failed()).isPositive();
    assertThat(overtaken).hasSizeGreaterThan(1000).containsOnly(false);
  }

  /** Makes calls at a rate, of which one in so many is favoured. Returns the others. */
  private Offered offerWithOneIn(
      int share,
      int rate,
      int seconds,
      Priority lower,
      Priority higher,
      BiFunction<Boolean, Priority, CompletableFuture<?>> call) {
    Offered others =
        offer(
            rate,
            seconds,
            () -> {
              if (world.random().nextInt(share) == 0) {
                favoured.add(call.apply(true, higher));
              }
              return call.apply(false, lower);
            });
    world.runFor(3 * SECOND);
    assertThat(favoured.answered() + favoured.failed())
        .isGreaterThan(rate * seconds / share * 9 / 10);
    return others;
  }

  private AsyncTable<Long> gold(int member, Priority priority) {
    var table = cluster.services.get(member).leasehold().table("blob", Codecs.int64());
    return table.withPriority(priority).async();
  }
}
