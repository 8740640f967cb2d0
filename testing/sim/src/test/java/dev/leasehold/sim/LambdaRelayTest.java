package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.PeerMessage.TurnOver;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network.Packet;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Lambdas of many members on one key, which member 0 owns. A trip takes 4 to 5 ms. */
class LambdaRelayTest {
  private static final int CALLERS = 24;
  private static final long TRIP_NANOS = 5 * MILLISECOND;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(CALLERS + 1, 1, MovePolicy.NEVER_MOVE, true));
  private final Service owner = member(0);
  private final List<Answer> answers = new ArrayList<>();
  private int conflicts;

  @BeforeEach
  void letEveryMemberMeetTheOwner() {
    cluster.await(owner, request(Kind.PREFER), null);
    cluster.services.forEach(each -> cluster.await(each, request(Kind.COMMAND), null));
    cluster.network.addRoundTrip(8 * MILLISECOND);
    cluster.network.watch(p -> conflicts += says(p, Result.Plain.CONFLICT) ? 1 : 0, 60 * SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(1);
    cluster.close();
  }

  @Test
  void eachMembersLambdaHoldsTheKeyForLessThanARoundTrip() {
    startLambdas(1, CALLERS);

    awaitApplied(CALLERS, (CALLERS * 5 / 4 + 6) * TRIP_NANOS);
    assertThat(conflicts).isZero();
  }

  @Test
  void aCommandWaitsForOneRelayAndNotForAllLambdas() {
    startLambdas(1, CALLERS);
    world.runFor(2 * TRIP_NANOS);
    long startNanos = world.now();

    cluster.await(owner, request(Kind.COMMAND), null);

    assertThat(world.now() - startNanos).isLessThan(10 * TRIP_NANOS);
    assertThat(answers).hasSizeLessThan(CALLERS / 2);
    awaitApplied(CALLERS, SECOND);
  }

  @Test
  void aResultThatOvertakesTheOneBeforeItWaitsForThat() {
    cluster.network.delay(p -> isResult(p) && isFrom(p, 1), TRIP_NANOS + MILLISECOND, SECOND);

    startOneRelay();

    awaitApplied(4, SECOND / 4);
    assertThat(conflicts).isZero();
  }

  @Test
  void aMemberThatTheOneBeforeItCannotReachGetsTheValueFromTheOwner() {
    cluster.network.separate(
        List.of(member(1).machine()), List.of(member(2).machine()), 10 * SECOND);

    startOneRelay();

    awaitApplied(4, SECOND / 4);
  }

  /** Without relays a turn takes a round trip, so the owner could serve 440 in that time. */
  @Test
  void callersThatCannotReachEachOtherAreServedAboutAsWellAsWithoutRelays() {
    List<Machine> callers = cluster.services.stream().skip(1).map(Service::machine).toList();
    cluster.network.separate(callers, callers, 4 * SECOND);

    for (int caller = 1; caller <= CALLERS; caller++) {
      keepUpdating(member(caller), world.now() + 4 * SECOND);
    }
    world.runFor(4 * SECOND);

    assertThat(answers)
        .hasSizeGreaterThan(370)
        .allMatch(a -> a.outcome() == Answer.Outcome.APPLIED);

    world.runFor(2 * SECOND);
    answers.clear();
    eachMembersLambdaHoldsTheKeyForLessThanARoundTrip();
  }

  @Test
  void thoseBehindAMemberThatDiesGoOn() {
    startOneRelay();
    member(2).crash();

    awaitApplied(3, SECOND / 4);
  }

  @Test
  void aLambdaThatRepeatsAnEarlierRequestVoidsNoOther() {
    Request repeated = request(Kind.LAMBDA);
    RequestId id = RequestId.of("order", Instant.ofEpochMilli(Machine.START_MILLIS));
    cluster.await(member(9), repeated, id);
    world.runFor(2 * SECOND);
    holdKey();

    member(1).call(repeated, id, answers::add);
    world.runFor(MILLISECOND);
    startLambdas(2, 4);

    awaitApplied(4, SECOND / 2);
    assertThat(conflicts).isZero();
  }

  @Test
  void aLambdaDoesNotWaitForTheCommitOfItsThreadsEarlierCommand() {
    cluster.slowStore(200 * MILLISECOND, SECOND);
    List<Packet> results = new ArrayList<>();
    cluster.network.watch(
        p -> {
          if (isResult(p)) {
            results.add(p);
          }
        },
        SECOND);

    member(1).call(request(Kind.COMMAND), null, answers::add);
    startLambdas(1, 1);
    world.runFor(3 * TRIP_NANOS);

    assertThat(results).hasSize(1);
    assertThat(answers).isEmpty();
    awaitApplied(2, 2 * SECOND);
    assertThat(conflicts).isZero();
  }

  /** The turn comes when the lambda has too little time left to send its result. */
  @Test
  void aMemberThatHasNoResultToSendEndsItsTurn() {
    cluster.network.delay(
        p -> p.to().equals(member(1).machine()) && isReserved(p), 50 * MILLISECOND, SECOND);
    List<Packet> ends = new ArrayList<>();
    cluster.network.watch(
        p -> {
          if (p.body() instanceof TurnOver) {
            ends.add(p);
          }
        },
        SECOND);

    var hurried =
        cluster
            .request(Kind.LAMBDA, Temper.REFUSING, 0)
            .call(member(1).leasehold().withTimeout(Duration.ofMillis(100)), null);
    world.runFor(200 * MILLISECOND);

    assertThat(hurried).isCompletedExceptionally();
    assertThat(ends).hasSize(1);
  }

  /** Has members 1 to 4 queue in that order, and returns when all their requests have come. */
  private void startOneRelay() {
    holdKey();
    for (int caller = 1; caller <= 4; caller++) {
      startLambdas(caller, caller);
      world.runFor(MILLISECOND);
    }
    world.runFor(TRIP_NANOS);
  }

  /** The requests that are made within the next trip all queue behind this one. */
  private void holdKey() {
    member(CALLERS).call(request(Kind.LAMBDA), null, answer -> {});
    world.runFor(MILLISECOND);
  }

  private void startLambdas(int first, int last) {
    for (int caller = first; caller <= last; caller++) {
      member(caller).call(request(Kind.LAMBDA), null, answers::add);
    }
  }

  private void keepUpdating(Service caller, long untilNanos) {
    caller.call(
        request(Kind.LAMBDA),
        null,
        answer -> {
          answers.add(answer);
          if (world.now() < untilNanos) {
            keepUpdating(caller, untilNanos);
          }
        });
  }

  private void awaitApplied(int count, long nanos) {
    world.runFor(nanos);
    assertThat(answers)
        .filteredOn(answer -> answer != null && answer.outcome() == Answer.Outcome.APPLIED)
        .hasSize(count);
  }

  private Service member(int index) {
    return cluster.services.get(index);
  }

  private Request request(Kind kind) {
    return cluster.request(kind, Temper.WILLING, 0);
  }

  private boolean isFrom(Packet packet, int caller) {
    return packet.from().equals(member(caller).machine());
  }

  private static boolean isResult(Packet packet) {
    return packet.body() instanceof Forward forward && forward.ask() instanceof Ask.Swap;
  }

  private static boolean isReserved(Packet packet) {
    return packet.body() instanceof Response answer && answer.result() instanceof Result.Reserved;
  }

  private static boolean says(Packet packet, Result result) {
    return packet.body() instanceof Response answer && answer.result() == result;
  }
}
