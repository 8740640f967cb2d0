package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Turns and messages cost CPU, and more calls are made than it can carry. */
class FullMachineTest {
  private static final int MEMBERS = 24;
  private static final int KEYS_EACH = 50;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(MEMBERS, 1, MovePolicy.NEVER_MOVE, true));
  private final List<AsyncTable<Long>> tables =
      cluster.services.stream()
          .map(each -> each.leasehold().table("blob", Codecs.int64()).async())
          .toList();

  private boolean collapses;

  private final class Calls {
    int answered;
    int failed;
    long longestNanos;

    void add(CompletableFuture<?> call) {
      long beganNanos = world.now();
      var unused =
          call.whenComplete(
              (result, failure) -> {
                if (failure != null) {
                  failed++;
                } else {
                  answered++;
                  longestNanos = Math.max(longestNanos, world.now() - beganNanos);
                }
              });
    }
  }

  FullMachineTest() {
    for (int member = 0; member < MEMBERS; member++) {
      for (int key = 0; key < KEYS_EACH; key++) {
        var unused = tables.get(member).put(member + "/" + key, 0L);
        unused = tables.get(member).prefer(member + "/" + key);
      }
    }
    world.runFor(2 * SECOND);
  }

  @AfterEach
  void noLeaseWasLost() {
    try (cluster) {
      assertThat(cluster.services)
          .allMatch(each -> collapses || each.leasehold().stats().expiries() == 0);
    }
  }

  /** Each member makes so few calls that no fixed least window would hold any back. */
  @Test
  void membersThatFillTheServersCoresKeepMostOfTheirRateAndRecover() {
    Cores cores = new Cores(world, 2, 200 * MICROSECOND, 200 * MICROSECOND);
    cluster.machines().forEach(machine -> machine.runOn(cores, FOREVER));
    int carried = 1000;
    assertThat(ownWrites(carried, 5).failed).isZero();

    ownWrites(5 * carried, 5);
    assertThat(ownWrites(5 * carried, 10).answered).isGreaterThan(10 * carried * 7 / 10);

    ownWrites(carried / 2, 3);
    Calls afterwards = ownWrites(carried / 2, 3);
    world.runFor(3 * SECOND);
    assertThat(afterwards.failed).isZero();
  }

  /** An open bug: the members' probes and their answers take all that the servers get. */
  @Test
  void callersThatFillTheCoresByThemselves() {
    collapses = true;
    Cores cores = new Cores(world, 2, 500 * MICROSECOND, 500 * MICROSECOND);
    cluster.machines().forEach(machine -> machine.runOn(cores, FOREVER));
    int carried = 400;
    assertThat(ownWrites(carried, 5).failed).isZero();

    ownWrites(5 * carried, 5);
    expectedToFail(
        "most of the rate is kept", ownWrites(5 * carried, 10).answered > 10 * carried * 7 / 10);
  }

  @Test
  void anOwnerWithTooLittleCpuIsSentNoMoreWritesThanItCanAnswer() {
    cluster.services.get(0).machine().runOn(new Cores(world, 1, 0, 500 * MICROSECOND), FOREVER);
    Calls toIt = new Calls();
    Calls others = new Calls();
    Runnable both =
        () -> {
          int member = world.random().nextInt(1, MEMBERS);
          toIt.add(tables.get(member).put(keyOf(0), 1L));
          others.add(tables.get(member).put(keyOf(member), 1L));
        };
    offer(200, 15, both);
    offer(2000, 5, both);
    int before = toIt.answered;
    offer(2000, 10, both);

    // It can take 2,000 messages a second, and a write is up to five.
    assertThat(toIt.answered - before).isGreaterThan(10 * 400);
    assertThat(others.failed).isZero();
    assertThat(others.longestNanos).isLessThan(100 * MILLISECOND);
  }

  @Test
  void itsKeysAreReadAtTheStoreSoThatItsWritesGoOn() {
    cluster.services.get(0).machine().runOn(new Cores(world, 1, 0, 2 * MILLISECOND), FOREVER);
    Calls reads = new Calls();
    Calls writes = new Calls();
    Runnable mostlyReads =
        () -> {
          AsyncTable<Long> table = tables.get(world.random().nextInt(1, MEMBERS));
          if (world.chance(0.04)) {
            writes.add(table.put(keyOf(0), 1L));
          } else {
            reads.add(table.get(keyOf(0)));
          }
        };
    offer(150, 30, mostlyReads);
    offer(800, 15, mostlyReads);

    assertThat(reads.failed).isZero();
    assertThat(writes.failed).isZero();
  }

  /** The store can answer these reads, but not a claim for each of them as well. */
  @Test
  void coldKeysAreNotTakenAtTheCostOfTheirReads() {
    int keys = 5000;
    Iterator<Integer> written = IntStream.range(0, keys).iterator();
    offer(keys, 1, () -> new Calls().add(tables.get(0).put("cold" + written.next(), 1L)));
    cluster.services.get(0).close(() -> {});
    world.runFor(3 * SECOND);
    Cores core = new Cores(world, 1, 0, MILLISECOND);
    cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));

    Calls reads = new Calls();
    Iterator<Integer> read = IntStream.range(0, keys).iterator();
    offer(
        350,
        14,
        () -> reads.add(tables.get(world.random().nextInt(1, 5)).get("cold" + read.next())));

    assertThat(reads.failed).isZero();
    assertThat(reads.longestNanos).isLessThan(500 * MILLISECOND);
  }

  private Calls ownWrites(int rate, int seconds) {
    Calls calls = new Calls();
    offer(
        rate,
        seconds,
        () -> {
          int member = world.random().nextInt(MEMBERS);
          calls.add(tables.get(member).put(keyOf(member), 1L));
        });
    return calls;
  }

  private String keyOf(int member) {
    return member + "/" + world.random().nextInt(KEYS_EACH);
  }

  private void offer(int rate, int seconds, Runnable call) {
    for (int i = 0; i < rate * seconds; i++) {
      call.run();
      world.runFor(SECOND / rate);
    }
  }
}
