package dev.leasehold.sim;

import static dev.leasehold.sim.KnownIssuesTest.expectedToFail;
import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.World;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A write under a caller's fresh id, on keys that have receipts and two owners and shards. */
class FreshIdsTest {
  private static final int KEYS = 8;
  private static final long HOP_NANOS = 10 * MILLISECOND;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(2, KEYS));
  private final Service caller = cluster.services.get(0);
  private final Service other = cluster.services.get(1);
  private final int mine = keyOn(0);
  private final int theirs = keyOn(1);

  @BeforeEach
  void giveBothKeysOwnersAndReceipts() {
    call(caller, Kind.PREFER, null, mine);
    call(other, Kind.PREFER, null, theirs);
    call(caller, Kind.COMMAND, fresh("mine"), mine);
    call(caller, Kind.COMMAND, fresh("theirs"), theirs);
    call(caller, Kind.TRANSFER, fresh("both"), mine, theirs);
    world.runFor(2 * SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  private static int keyOn(int shard) {
    return IntStream.range(0, KEYS)
        .filter(key -> Request.key(key).slot(2) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** A time that ends with a 1 has not been rounded. */
  private RequestId fresh(String name) {
    return RequestId.of(
        name, Instant.ofEpochMilli(caller.machine().peekWallMillis() / 10 * 10 + 1));
  }

  private void call(Service through, Kind kind, RequestId id, Integer... keys) {
    Request request = cluster.request(kind, Temper.WILLING, keys);
    assertThat(cluster.await(through, request, id).outcome()).isEqualTo(Outcome.APPLIED);
  }

  /** Hops take far longer than all else. The simulated log makes none, so its round is added. */
  private long roundTrips(Kind kind, Integer... keys) {
    cluster.network.delay(packet -> true, HOP_NANOS, SECOND);
    long startNanos = world.now();
    call(caller, kind, fresh("timed"), keys);
    return (world.now() - startNanos + HOP_NANOS) / (2 * HOP_NANOS) + 1;
  }

  @Test
  void aCommandTakesTwoRoundTripsAtItsOwner() {
    assertThat(roundTrips(Kind.COMMAND, mine)).isEqualTo(2);
  }

  @Test
  void aForwardedCommandTakesThree() {
    assertThat(roundTrips(Kind.COMMAND, theirs)).isEqualTo(3);
  }

  @Test
  void aTransferTakesFour() {
    assertThat(roundTrips(Kind.TRANSFER, mine, theirs)).isEqualTo(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"PUT", "COMMAND", "LAMBDA", "TRANSFER"})
  void aNameThatComesAgainWithALaterTimeDoesNotRun(Kind kind) {
    for (String name :
        kind == Kind.TRANSFER ? new String[] {"mine", "theirs"} : new String[] {"theirs"}) {
      Integer[] keys =
          kind == Kind.TRANSFER ? new Integer[] {mine, theirs} : new Integer[] {theirs};
      CompletableFuture<?> again =
          cluster.request(kind, Temper.WILLING, keys).call(caller.leasehold(), fresh(name));
      world.runUntil(again::isDone, SECOND);

      assertThat(again).isCompletedExceptionally();
      assertThat(again.handle((result, failure) -> failure).join())
          .satisfiesAnyOf(
              failure -> assertThat(failure).isInstanceOf(RequestIdReusedException.class),
              failure -> assertThat(failure).hasCauseInstanceOf(RequestIdReusedException.class));
      world.runFor(15 * SECOND);
    }
  }

  /** A rejected commit costs its keys their epochs, and only the coordinator grants new ones. */
  @Test
  void aUsedNameStopsNoTransferWhileTheCoordinatorIsAway() {
    CompletableFuture<?> again = reuseANameInAnOutageThatHasLasted(3 * SECOND);

    call(caller, Kind.TRANSFER, null, mine, theirs);
    assertThatThrownBy(again::join).hasCauseInstanceOf(RequestIdReusedException.class);
  }

  /** Both keys then stand in for want of a grant, and such a key is not lent. */
  @Test
  void aUsedNameJustAfterTheCoordinatorHasGone() {
    var unused = reuseANameInAnOutageThatHasLasted(100 * MILLISECOND);

    Request next = cluster.request(Kind.TRANSFER, Temper.WILLING, mine, theirs);
    expectedToFail(
        "owners go on committing", cluster.await(caller, next, null).outcome() == Outcome.APPLIED);
  }

  private CompletableFuture<?> reuseANameInAnOutageThatHasLasted(long nanos) {
    cluster.network.separate(
        cluster.memberMachines(), cluster.servers.coordinatorMachines, 30 * SECOND);
    world.runFor(nanos);
    call(caller, Kind.TRANSFER, null, mine, theirs);

    Request request = cluster.request(Kind.TRANSFER, Temper.WILLING, mine, theirs);
    CompletableFuture<?> again = request.call(caller.leasehold(), fresh("theirs"));
    assertThat(world.runUntil(again::isDone, 4 * SECOND)).isTrue();
    return again;
  }
}
