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
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Cores;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Open bugs under load. Each test first shows that all is well without its trigger. */
class KnownOverloadsTest {
  @Test
  void transfersWithCallersIdsOnASlowStoreUnderNeverMove() {
    assertThat(transfersDone(0)).isEqualTo(500);

    expectedToFail("none times out", transfersDone(40) == 500);
  }

  private static int transfersDone(int storeMillis) {
    try (Fleet fleet = new Fleet(4, MovePolicy.NEVER_MOVE)) {
      fleet.cluster.slowStore(storeMillis * MILLISECOND, FOREVER);
      return fleet.done(100, 5, fleet::transfer);
    }
  }

  @Test
  void aMarketThatIsOfferedTooMuchCompletesNoFewerThanAtALowRate() {
    assertThat(marketDone(300)).isEqualTo(3000);

    assertThat(IntStream.of(2000, 3000, 4000, 6000, 8000))
        .allMatch(rate -> marketDone(rate) >= 3000);
  }

  private static int marketDone(int rate) {
    try (Fleet fleet = new Fleet(4, MovePolicy.ADAPTIVE)) {
      fleet.done(100, 5, fleet::transfer);
      fleet.shareCores(300);
      return fleet.done(rate, 10, fleet::transfer);
    }
  }

  @Test
  void aSharedKeyOnABusyMachineUnderAlwaysMove() {
    assertThat(sharedWritesDone(MovePolicy.ADAPTIVE)).isEqualTo(500);

    expectedToFail("no write times out", sharedWritesDone(MovePolicy.ALWAYS_MOVE) == 500);
  }

  private static int sharedWritesDone(MovePolicy policy) {
    try (Fleet fleet = new Fleet(8, policy)) {
      fleet.shareCores(1500);
      return fleet.done(50, 10, n -> fleet.gold(fleet.world.random().nextInt(8)).put("bank", 1L));
    }
  }

  @Test
  void aNewFleetThatGetsItsFullRateAtOnce() {
    try (Fleet fleet = new Fleet(12, MovePolicy.ADAPTIVE)) {
      fleet.done(1200, 3, n -> fleet.gold(n).put("warm" + n, 1L));
      fleet.shareCores(200);
      assertThat(fleet.done(900, 8, n -> fleet.gold(n).put("warm" + n % 3600, 2L))).isEqualTo(7200);

      expectedToFail(
          "no call fails", fleet.done(900, 8, n -> fleet.gold(n).put("cold" + n, 2L)) == 7200);
    }
  }

  @Test
  void aThirdOfTheMembersDiesAndAllTheirKeysAreWanted() {
    assertThat(survivorsWritesDone(0)).isEqualTo(4000);

    expectedToFail("writes on other keys succeed", survivorsWritesDone(8000) == 4000);
  }

  private static int survivorsWritesDone(int wanted) {
    try (Fleet fleet = new Fleet(12, MovePolicy.ADAPTIVE)) {
      fleet.done(4000, 2, n -> fleet.gold(8 + n % 4).put("orphan" + n, 1L));
      fleet.done(400, 1, n -> fleet.gold(n % 8).put("own" + n, 1L));
      fleet.shareCores(200);
      fleet.cluster.services.subList(8, 12).forEach(Service::crash);
      for (int n = 0; n < wanted; n++) {
        var unused = fleet.gold(n % 8).put("orphan" + n, 2L);
      }
      return fleet.done(500, 8, n -> fleet.gold(n % 8).put("own" + n % 400, 2L));
    }
  }

  @Test
  void aThreadThatHasATransferWithADeadLender() {
    assertThat(writesItsOwnKeyWithinASecond(false)).isTrue();

    expectedToFail("its next write goes on", writesItsOwnKeyWithinASecond(true));
  }

  private static boolean writesItsOwnKeyWithinASecond(boolean lenderDies) {
    try (Fleet fleet = new Fleet(4, MovePolicy.ADAPTIVE)) {
      if (lenderDies) {
        fleet.cluster.services.get(1).machine().pause(60 * SECOND);
      }
      var member = fleet.cluster.services.get(0).leasehold();
      var unused = fleet.cluster.request(Kind.TRANSFER, Temper.REFUSING, 0, 1).call(member, null);
      var write = fleet.cluster.request(Kind.COMMAND, Temper.REFUSING, 0).call(member, null);
      return fleet.world.runUntil(write::isDone, SECOND);
    }
  }

  @Test
  void aWriteThatTimesOutInItsOwnersQueue() {
    try (Fleet fleet = new Fleet(4, MovePolicy.NEVER_MOVE)) {
      fleet.done(1, 1, n -> fleet.gold(0).put("bank", 0L));
      fleet.done(1, 1, n -> fleet.gold(1).put("bank", 0L));
      fleet.cluster.slowStore(5 * SECOND, 5 * SECOND);
      var unused = fleet.gold(0).put("bank", 1L);
      fleet.world.runFor(10 * MILLISECOND);
      var waiting = fleet.gold(1).put("bank", 2L).handle((none, failure) -> causeOf(failure));
      fleet.world.runFor(10 * SECOND);
      var read = fleet.gold(0).get("bank");
      fleet.world.runFor(SECOND);
      assertThat(read).isCompletedWithValue(1L);

      expectedToFail(
          "it ends as not applied", !(waiting.join() instanceof OutcomeUnknownException));
    }
  }

  @Test
  void aBurstOfTransfersOnASlowStoreByAMemberThatKnowsNoSizesYet() {
    assertThat(burstDone(200)).isEqualTo(200);

    expectedToFail("none times out", burstDone(0) == 200);
  }

  private static int burstDone(int transfersBefore) {
    World world = new World(1, null);
    try (Cluster cluster = new Cluster(world, Mix.plain(2, 400, MovePolicy.NEVER_MOVE, true))) {
      Service owner = cluster.services.get(0);
      Service caller = cluster.services.get(1);
      for (int key = 0; key < 400; key++) {
        cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
        cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      }
      for (int i = 0; i < transfersBefore; i++) {
        cluster.await(
            caller, cluster.request(Kind.TRANSFER, Temper.WILLING, 2 * i, 2 * i + 1), null);
      }
      cluster.slowStore(1800 * MILLISECOND, FOREVER);
      int[] done = {0};
      for (int key = 0; key < 400; key += 2) {
        var transfer = cluster.request(Kind.TRANSFER, Temper.WILLING, key, key + 1);
        caller.call(transfer, null, answer -> done[0] += answer.settled() ? 1 : 0);
      }
      world.runFor(4 * SECOND);
      return done[0];
    }
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException ? failure.getCause() : failure;
  }

  /** The game's key {@code n} starts at member {@code n % 4}. */
  private static final class Fleet implements AutoCloseable {
    private static final int KEYS = 5;

    final World world = new World(1, null);
    final Cluster cluster;

    Fleet(int members, MovePolicy policy) {
      cluster = new Cluster(world, Mix.plain(members, KEYS, policy, true));
      for (int key = 0; key < KEYS; key++) {
        Service owner = cluster.services.get(key % 4);
        cluster.await(owner, cluster.request(Kind.PUT, Temper.WILLING, key), null);
        cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
      }
    }

    /** Puts all processes on two cores, on which a turn and a message each take this long. */
    void shareCores(int micros) {
      Cores cores = new Cores(world, 2, micros * MICROSECOND, micros * MICROSECOND);
      cluster.machines().forEach(machine -> machine.runOn(cores, FOREVER));
    }

    AsyncTable<Long> gold(int member) {
      Service service = cluster.services.get(member % cluster.services.size());
      return service.leasehold().table("blob", Codecs.int64()).async();
    }

    /** It commits a refusal, so that the values do not grow. */
    CompletableFuture<?> transfer(int number) {
      int from = world.random().nextInt(KEYS);
      int to = (from + world.random().nextInt(1, KEYS)) % KEYS;
      Service member = cluster.services.get(number % 4);
      var request = cluster.request(Kind.TRANSFER, Temper.REFUSING, from, to);
      Instant now = Instant.ofEpochMilli(member.machine().peekWallMillis());
      return request.call(member.leasehold(), RequestId.of(request.number(), now));
    }

    /** Makes calls at a rate, and returns how many were carried out. */
    int done(int rate, int seconds, IntFunction<CompletableFuture<?>> call) {
      int[] done = {0};
      for (int number = 0; number < rate * seconds; number++) {
        var unused =
            call.apply(number)
                .whenComplete(
                    (result, failure) -> {
                      if (failure == null || causeOf(failure) instanceof RefusedException) {
                        done[0]++;
                      }
                    });
        world.runFor(SECOND / rate);
      }
      world.runFor(4 * SECOND);
      return done[0];
    }

    @Override
    public void close() {
      cluster.close();
    }
  }
}
