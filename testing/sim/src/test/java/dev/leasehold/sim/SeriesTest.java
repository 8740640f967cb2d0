package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Network;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls that come together run with no job of their own, and each keeps its own outcome. */
class SeriesTest extends Stage {
  private static final int CALLS = 20;

  private final List<Request> requests = new ArrayList<>();
  private final List<List<Answer>> answers = new ArrayList<>();
  private int[] before = {};
  private long inSeriesBefore;

  @BeforeEach
  void aOwnsTwoKeysAndBKnowsIt() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    for (int key = 0; key < 2; key++) {
      cluster.await(b, cluster.request(Kind.COMMAND, Temper.WILLING, key), null);
      cluster.await(b, cluster.request(Kind.COMMAND, Temper.WILLING, key), null);
    }
    world.runFor(2 * SECOND);
    before = stored();
    inSeriesBefore = cluster.network.answersInSeries();
  }

  private void call(Request request, RequestId id) {
    requests.add(request);
    answers.add(start(b, request, id));
  }

  private void transfer(Temper temper) {
    call(cluster.request(Kind.TRANSFER, temper, 0, 1), null);
  }

  private void transfers() {
    for (int i = 0; i < CALLS; i++) {
      transfer(Temper.WILLING);
    }
  }

  /** Until then only a few calls of a procedure are sent at a time. */
  private void theSizeOfResultsIsKnown() {
    transfer(Temper.WILLING);
    world.runFor(SECOND);
  }

  private long inSeries() {
    return cluster.network.answersInSeries() - inSeriesBefore;
  }

  /** Checks that each call has the outcome of its temper, and took effect once and in its order. */
  private void eachHasItsOwnOutcome() {
    List<Integer> expected = new ArrayList<>(Arrays.stream(before).boxed().toList());
    for (int i = 0; i < requests.size(); i++) {
      Outcome outcome =
          switch (requests.get(i).temper()) {
            case REFUSING -> Outcome.REFUSED;
            case THROWING -> Outcome.FAILED;
            default -> Outcome.APPLIED;
          };
      assertThat(answers.get(i)).extracting(Answer::outcome).containsExactly(outcome);
      if (outcome == Outcome.APPLIED) {
        expected.add(requests.get(i).number());
      }
    }
    assertThat(Arrays.stream(stored()).boxed().toList()).isEqualTo(expected);
  }

  @Test
  void callsThatComeTogetherAreAnsweredTogether() {
    transfers();
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(CALLS - 3);
  }

  @Test
  void oneThatRefusesOrThrowsAffectsNoOther() {
    for (int i = 0; i < CALLS; i++) {
      transfer(i == 5 ? Temper.REFUSING : i == 11 ? Temper.THROWING : Temper.WILLING);
    }
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(CALLS - 4);
  }

  @Test
  void callsWhoseAnswersAreLostGetThemFromTheirReceipts() {
    delay(a, Response.class, 20 * SECOND, 500 * MILLISECOND);
    transfers();
    world.runFor(3 * SECOND);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(CALLS - 3);
  }

  @Test
  void aBundleThatComesTwiceRunsOnce() {
    cluster.network.setWeather(new Network.Weather(0, 0.7, 0.3, false, MILLISECOND, SECOND / 10));
    for (int round = 0; round < 5; round++) {
      transfers();
      world.runFor(SECOND);
    }

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isPositive();
  }

  @Test
  void aSeriesWhoseOwnerLosesTheKeyBeforeTheVerdictTakesEffectOnce() {
    holdBackVerdicts(300 * MILLISECOND);
    transfers();
    world.runFor(50 * MILLISECOND);
    recall(a, 0);
    // Each is told at once, and so needs no second to be taken for lost.
    world.runFor(900 * MILLISECOND);

    eachHasItsOwnOutcome();
  }

  @Test
  void eachCallOfASeriesWithNoVerdictHearsThatItMayHaveRun() {
    theSizeOfResultsIsKnown();
    holdBackVerdicts(300 * MILLISECOND);
    transfers();
    world.runFor(50 * MILLISECOND);
    List<Result> told = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.from().equals(a.machine()) && packet.body() instanceof Response response) {
            told.add(response.result());
          }
        },
        SECOND);
    recall(a, 0);
    world.runFor(900 * MILLISECOND);

    assertThat(told).hasSizeGreaterThanOrEqualTo(CALLS);
    assertThat(told.subList(0, CALLS)).allMatch(result -> result.leavesDoubt(true));
  }

  @Test
  void aCallThatComesAfterItsTimeDoesNotRunWithThoseThatAreInTime() {
    theSizeOfResultsIsKnown();
    delay(b, PeerMessage.class, 500 * MILLISECOND, 10 * MILLISECOND);
    transfers();
    var hasty =
        cluster
            .request(Kind.TRANSFER, Temper.WILLING, 0, 1)
            .call(b.leasehold().withTimeout(Duration.ofMillis(200)), null);
    world.runFor(2 * SECOND);

    assertThat(hasty).isCompletedExceptionally();
    eachHasItsOwnOutcome();
  }

  @Test
  void aRepeatInTheSeriesOfItsFirstTryDoesNotRun() {
    transfers();
    RequestId id = RequestId.of("order", Instant.ofEpochMilli(b.machine().wallMillis()));
    Request order = cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1);
    call(order, id);
    transfers();
    List<Answer> repeat = start(b, order, id);
    transfers();
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
    assertThat(repeat).isEqualTo(answers.get(CALLS));
  }

  /** Has A take key 2 so slowly that a transfer with it waits, and makes that transfer. */
  private void aTransferWaitsForItsKey(long nanos) {
    delay(a, ClaimKey.class, nanos, 100 * MILLISECOND);
    start(a, cluster.request(Kind.PREFER, Temper.WILLING, 2), null);
    world.runFor(20 * MILLISECOND);
    cluster.await(b, cluster.request(Kind.OWNER, Temper.WILLING, 2), null);
    call(cluster.request(Kind.TRANSFER, Temper.WILLING, 2, 0), null);
  }

  @Test
  void callsBehindOneThatWaitsForAKeyRunAsASeriesAfterIt() {
    transfers();
    aTransferWaitsForItsKey(200 * MILLISECOND);
    long earlier = inSeries();
    transfers();
    world.runFor(100 * MILLISECOND);
    assertThat(answers.subList(CALLS, answers.size())).allMatch(List::isEmpty);
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
    assertThat(inSeries() - earlier).isGreaterThanOrEqualTo(CALLS - 3);
  }

  @Test
  void aLambdaWaitsForACallThatHasNoJobYet() {
    transfers();
    aTransferWaitsForItsKey(200 * MILLISECOND);
    transfers();
    call(cluster.request(Kind.LAMBDA, Temper.WILLING, 0), null);
    call(cluster.request(Kind.TRANSFER, Temper.WILLING, 2, 0), null);
    transfers();
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
  }

  @Test
  void aCallWithAShortTimeoutIsNotAppliedThoughTheOneBeforeItWaitsOn() {
    transfers();
    aTransferWaitsForItsKey(900 * MILLISECOND);
    world.runFor(10 * MILLISECOND);
    var hasty = purchase().call(b.leasehold().withTimeout(Duration.ofMillis(200)), null);
    var failure = finished(hasty.handle((result, thrown) -> thrown)).join();
    world.runFor(2 * SECOND);

    assertThat(failure).isInstanceOf(NotAppliedException.class);
    eachHasItsOwnOutcome();
  }

  @Test
  void aThreadsTransfersAmongOneOwnersKeysDoNotWaitAtTheirCaller() {
    theSizeOfResultsIsKnown();
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 2), null);
    cluster.await(b, cluster.request(Kind.COMMAND, Temper.WILLING, 2), null);
    cluster.slowStore(200 * MILLISECOND, 10 * SECOND);
    for (int i = 0; i < 1000; i++) {
      call(cluster.request(Kind.TRANSFER, Temper.REFUSING, 0, 1 + i % 2), null);
    }
    world.runFor(700 * MILLISECOND);

    assertThat(answers).allMatch(answer -> answer.size() == 1);
  }

  @Test
  void theFirstCallsOfABacklogCommitBeforeTheLastHaveRun() {
    theSizeOfResultsIsKnown();
    cluster.slowStore(100 * MILLISECOND, 10 * SECOND);
    for (int i = 0; i < 500; i++) {
      transfer(Temper.REFUSING);
    }
    world.runFor(160 * MILLISECOND);
    assertThat(answers.stream().filter(answer -> !answer.isEmpty()).count()).isBetween(2L, 300L);
    world.runFor(SECOND);

    eachHasItsOwnOutcome();
  }

  @Test
  void aFunctionThatLosesTheTurnInASeriesKeepsItsPlace() {
    a.hangFunction(CALLS / 2, 800 * MILLISECOND);
    transfers();
    world.runFor(3 * SECOND);

    eachHasItsOwnOutcome();
    assertThat(inSeries()).isGreaterThanOrEqualTo(CALLS / 2 - 2);
  }
}
