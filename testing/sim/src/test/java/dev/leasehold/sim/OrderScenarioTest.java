package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.RequestId;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Mishaps;
import dev.leasehold.sim.world.Network;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Promise P9: one thread's writes to a key never take effect in another order. */
class OrderScenarioTest extends Stage {
  private static final List<Kind> KINDS =
      List.of(Kind.COMMAND, Kind.LAMBDA, Kind.TRANSFER, Kind.COMMAND, Kind.COMMAND);

  private Request extending(Kind kind) {
    return kind == Kind.TRANSFER
        ? cluster.request(kind, Temper.WILLING, 1, 0)
        : cluster.request(kind, Temper.WILLING, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "TRANSFER"})
  void aWriteThatIsDelayedIsNotPassedByTheNext(Kind kind) {
    int warm = write(b);
    delay(b, PeerMessage.Forward.class, 30 * MILLISECOND, MILLISECOND);
    Request slow = extending(kind);
    start(b, slow, null);
    world.runFor(2 * MILLISECOND);

    int next = write(b);

    assertThat(stored()).containsExactly(first, warm, slow.number(), next);
  }

  @Test
  void aBurstOfMixedWritesKeepsItsOrderThroughMoves() {
    List<Integer> expected = new ArrayList<>(List.of(first));
    for (int i = 0; i < 40; i++) {
      Request request = extending(KINDS.get(i % KINDS.size()));
      expected.add(request.number());
      start(b, request, i % 7 == 0 ? order("order-" + i) : null);
      if (i % 10 == 0) {
        start(i % 20 == 0 ? c : a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
      }
      world.runFor(MILLISECOND / 2);
    }
    world.runFor(2 * SECOND);

    assertThat(Arrays.stream(stored()).boxed().toList()).isEqualTo(expected);
  }

  @Test
  void oneThreadsCommandsStillShareCommits() {
    write(b);
    long commits = a.leasehold().stats().commits();
    List<List<Answer>> answers =
        Stream.generate(() -> start(b, purchase(), null)).limit(40).toList();
    world.runFor(100 * MILLISECOND);

    assertThat(answers).allMatch(each -> each.get(0).outcome() == Outcome.APPLIED);
    assertThat(a.leasehold().stats().commits() - commits).isLessThan(5);
  }

  @Test
  void aCopyThatArrivesAfterItsCallHasEndedNeverRuns() {
    int warm = write(b);
    cluster.network.delay(
        p -> p.from().equals(b.machine()) && p.body() instanceof PeerMessage.Forward,
        6 * SECOND,
        3 * SECOND);
    assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.UNKNOWN);
    world.runFor(100 * MILLISECOND);

    int next = write(b);
    world.runFor(10 * SECOND);

    assertThat(stored()).containsExactly(first, warm, next);
  }

  @Test
  void aWriteWhoseSecondCopyIsRejectedIsNotPassedWhileItsFirstMayRun() {
    int warm = write(b);
    delay(b, PeerMessage.Forward.class, 2 * SECOND, 1500 * MILLISECOND);
    List<PeerMessage.Forward> copies = new ArrayList<>();
    cluster.network.watch(
        p -> {
          if (p.body() instanceof PeerMessage.Forward forward) {
            copies.add(forward);
          }
        },
        2 * SECOND);
    Request slow = purchase();
    List<Answer> answers = start(b, slow, null);
    assertThat(world.runUntil(() -> copies.size() == 2, 1400 * MILLISECOND)).isTrue();
    tell(b, new PeerMessage.Response(copies.get(1).call(), Result.Plain.TOO_LARGE, 0));
    world.runFor(500 * MILLISECOND);
    assertThat(answers.get(0).outcome()).isEqualTo(Outcome.UNKNOWN);

    int next = write(b);
    world.runFor(3 * SECOND);

    assertThat(stored()).containsExactly(first, warm, slow.number(), next);
  }

  @Test
  void aWriteIsNotPassedAfterItsEngineHasFailed() {
    int warm = write(b);
    delay(b, PeerMessage.Forward.class, 500 * MILLISECOND, MILLISECOND);
    Request slow = purchase();
    List<Answer> answers = start(b, slow, null);
    world.runFor(2 * MILLISECOND);
    b.engineMishaps().arrange(Mishaps.Point.SEND, 1);
    while (answers.isEmpty()) {
      cluster.await(b, cluster.request(Kind.GET, Temper.WILLING, 0), null);
    }
    assertThat(answers.get(0).outcome()).isEqualTo(Outcome.UNKNOWN);

    int next = write(b);
    world.runFor(SECOND);

    assertThat(stored()).containsExactly(first, warm, slow.number(), next);
  }

  /** The retry runs aside, and no new reservation is made until that try of it is over. */
  @Test
  void aLambdaThatMustRunAgainDoesNotWaitForTheRetryBehindIt() {
    write(b);
    world.runFor(2 * SECOND);
    int[] swaps = {0};
    cluster.network.watch(p -> swaps[0] += isSwap(p) ? 1 : 0, SECOND);
    cluster.network.delay(p -> isSwap(p) && swaps[0] == 1, 50 * MILLISECOND, SECOND);
    cluster.network.delay(p -> isSwap(p) && swaps[0] == 2, 90 * MILLISECOND, SECOND);
    List<Answer> fresh = start(b, extending(Kind.LAMBDA), null);
    List<Answer> retry = start(b, extending(Kind.LAMBDA), order("old"));
    world.runFor(5 * MILLISECOND);
    start(a, purchase(), null);
    world.runFor(55 * MILLISECOND);
    start(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);

    world.runFor(SECOND);

    assertThat(List.of(fresh, retry))
        .allMatch(each -> each.size() == 1 && each.get(0).outcome() == Outcome.APPLIED);
  }

  /** After an erasure only the caller knows the result, and only if it has had just one try. */
  @Test
  void aLambdaThatRunsAgainWithTheOneBeforeItIsNotToldTheResultOfThatRun() {
    write(b);
    holdBackVerdicts(2 * SECOND);
    // The two share a commit only if the owner reads them in one turn.
    cluster.network.watch(
        packet -> {
          if (isSwap(packet)) {
            a.machine().pause(2 * MILLISECOND);
          }
        },
        10 * MILLISECOND);
    start(b, extending(Kind.LAMBDA), null);
    Request lambda = extending(Kind.LAMBDA);
    List<Answer> answers = start(b, lambda, null);
    awaitStored(lambda);
    cluster.network.delay(p -> p.from().equals(b.machine()), 50 * MILLISECOND, SECOND);
    recall(a, 0);
    world.runFor(10 * MILLISECOND);
    start(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    start(c, cluster.request(Kind.ERASE, Temper.WILLING, 0), null);

    world.runFor(3 * SECOND);

    assertThat(answers.get(0).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(answers.get(0).untold()).isTrue();
  }

  private static boolean isSwap(Network.Packet packet) {
    return packet.body() instanceof PeerMessage.Forward forward
        && forward.ask() instanceof Ask.Swap;
  }

  @Test
  void aSuspendedOwnerDoesNotRunAWriteThatTimedOutMeanwhile() {
    int warm = write(b);
    cutOff(a, cluster.servers.coordinatorMachines, SECOND);
    cluster.network.separate(cluster.servers.coordinatorMachines, List.of(b.machine()), 5 * SECOND);
    a.machine().suspend(3200 * MILLISECOND);
    assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.UNKNOWN);
    world.runFor(SECOND);

    assertThat(stored()).containsExactly(first, warm);
  }

  @Test
  void aRetryBehindAnErasureDoesNotGetTheErasedResult() {
    AsyncTable<String> homes = b.leasehold().table("home", Codecs.string()).async();
    RequestId form = order("form-1");
    finished(homes.prefer("ada")).join();
    finished(homes.put("ada", "1 Quay Street", form)).join();
    // The next owner has to look the receipt up.
    AsyncTable<String> next = c.leasehold().table("home", Codecs.string()).async();
    finished(next.prefer("ada")).join();

    var erasure = next.erase("ada");
    var retry = next.put("ada", "1 Quay Street", form).handle((none, failure) -> failure);

    finished(erasure).join();
    assertThat(finished(retry).join()).isInstanceOf(UnverifiedRetryException.class);
  }
}
