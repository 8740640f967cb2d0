package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.FOREVER;
import static dev.leasehold.sim.world.World.MICROSECOND;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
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
      assertThat(cluster.services).allMatch(each -> each.leasehold().stats().expiries() == 0);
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

  /** A turn for each call that only waits, or probes at a fixed rate, would starve the servers. */
  @Test
  void callersThatFillTheCoresByThemselves() {
    Cores cores = new Cores(world, 2, 500 * MICROSECOND, 500 * MICROSECOND);
    cluster.machines().forEach(machine -> machine.runOn(cores, FOREVER));
    int carried = 400;
    assertThat(ownWrites(carried, 5).failed).isZero();

    ownWrites(5 * carried, 5);
    assertThat(ownWrites(5 * carried, 10).answered).isGreaterThan(10 * carried * 7 / 10);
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
  void oneKeyThatIsOfferedTooMuchGoesOnServingAndRecovers() {
    cluster.services.get(0).machine().runOn(new Cores(world, 1, 0, 500 * MICROSECOND), FOREVER);
    cluster.slowStore(50 * MILLISECOND, FOREVER);
    hotWrites(5000, 10);
    assertThat(hotWrites(5000, 10).answered).isGreaterThan(10 * 400);

    hotWrites(100, 5);
    Calls afterwards = hotWrites(100, 5);
    world.runFor(3 * SECOND);
    assertThat(afterwards.answered).isEqualTo(500);
  }

  private Calls hotWrites(int rate, int seconds) {
    Calls calls = new Calls();
    offer(
        rate,
        seconds,
        () -> calls.add(tables.get(world.random().nextInt(1, MEMBERS)).put("0/0", 1L)));
    return calls;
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
    Iterator<Integer> read = coldKeys(5000);
    Cores core = new Cores(world, 1, 0, MILLISECOND);
    cluster.servers.storeMachines.forEach(machine -> machine.runOn(core, FOREVER));

    Calls reads = new Calls();
    offer(
        350,
        14,
        () -> reads.add(tables.get(world.random().nextInt(1, 5)).get("cold" + read.next())));

    assertThat(reads.failed).isZero();
    assertThat(reads.longestNanos).isLessThan(500 * MILLISECOND);
  }

  @Test
  void readsThatQueueAtTheStoreSendTheDirectoryNoQuestions() {
    Iterator<Integer> keys = coldKeys(3000);
    giveTheStoreFewTurns();
    readColdKeys(keys, 500, 2);

    AtomicInteger guesses = count(Guess.class);
    Calls reads = readColdKeys(keys, 500, 4);

    assertThat(reads.answered).isGreaterThan(1500);
    assertThat(guesses).hasValue(0);
  }

  @Test
  void fewColdKeysAreAskedForWhileTheDirectoryHasAQueue() {
    Iterator<Integer> keys = coldKeys(5000);
    Cores cores = new Cores(world, 16, 200 * MILLISECOND, 0);
    cluster.servers.coordinatorMachines.forEach(machine -> machine.runOn(cores, FOREVER));
    readColdKeys(keys, 500, 5);

    AtomicInteger acquires = count(Acquire.class);
    readColdKeys(keys, 500, 5);

    assertThat(acquires).hasValueBetween(1, 2500 / 2);
  }

  @Test
  void aKeyThatIsReadAgainIsTakenThoughTheStoreHasAQueue() {
    coldKeys(100);
    giveTheStoreFewTurns();
    for (int round = 0; round < 2; round++) {
      Iterator<Integer> keys = IntStream.range(0, 100).iterator();
      offer(100, 1, () -> new Calls().add(tables.get(1).get("cold" + keys.next())));
    }
    world.runFor(3 * SECOND);

    assertThat(IntStream.range(0, 100)).allMatch(key -> tables.get(1).get("cold" + key).isDone());
  }

  @Test
  void aStoreWithAQueueIsNotAlsoAskedForReadsThatTheirOwnerAnswersSooner() {
    Iterator<Integer> keys = coldKeys(1000);
    Calls reads = new Calls();
    offer(2, 3, () -> reads.add(tables.get(1).put("2/0", 1L)));
    giveTheStoreFewTurns();
    cluster.services.get(2).machine().runOn(new Cores(world, 4, 150 * MILLISECOND, 0), FOREVER);
    offer(100, 3, () -> reads.add(tables.get(1).get("cold" + keys.next())));

    AtomicInteger atStore = count(ReadKey.class);
    CompletableFuture<?> read = tables.get(1).get("2/0");
    world.runFor(SECOND);

    assertThat(read).isCompleted();
    assertThat(atStore).hasValue(0);
  }

  @Test
  void aShardWithFewTurnsAnswersAllTheReadsOfEach() {
    Iterator<Integer> keys = coldKeys(15_000);
    giveTheStoreFewTurns();

    Calls reads = readColdKeys(keys, 15_000, 1);
    world.runFor(3 * SECOND);

    assertThat(reads.answered).isEqualTo(15_000);
  }

  /** Each of its turns takes 200 ms, as if it had to wait that long for a core. */
  private void giveTheStoreFewTurns() {
    Cores cores = new Cores(world, 16, 200 * MILLISECOND, 0);
    cluster.servers.storeMachines.forEach(machine -> machine.runOn(cores, FOREVER));
  }

  /** Stores keys that nobody owns, and returns their numbers. */
  private Iterator<Integer> coldKeys(int count) {
    Iterator<Integer> written = IntStream.range(0, count).iterator();
    offer(count, 1, () -> new Calls().add(tables.get(0).put("cold" + written.next(), 1L)));
    cluster.services.get(0).close(() -> {});
    world.runFor(3 * SECOND);
    return IntStream.range(0, count).iterator();
  }

  private Calls readColdKeys(Iterator<Integer> keys, int rate, int seconds) {
    Calls reads = new Calls();
    offer(
        rate,
        seconds,
        () -> reads.add(tables.get(world.random().nextInt(1, MEMBERS)).get("cold" + keys.next())));
    return reads;
  }

  private AtomicInteger count(Class<?> message) {
    AtomicInteger count = new AtomicInteger();
    cluster.network.watch(
        packet -> count.addAndGet(message.isInstance(packet.body()) ? 1 : 0), FOREVER);
    return count;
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
