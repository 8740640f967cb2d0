package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a call that cannot go on tells its caller, and how soon. */
class TimeoutScenarioTest extends Stage {
  private Answer await(Service through, Kind kind, Integer... keys) {
    return cluster.await(through, cluster.request(kind, Temper.WILLING, keys), null);
  }

  /** Makes a call through a view of a member, and returns its answer if that comes in time. */
  private Answer within(long nanos, Leasehold view, Kind kind, Integer... keys) {
    Request request = cluster.request(kind, Temper.WILLING, keys);
    cluster.history.called(request, null);
    CompletableFuture<Answer> answer = request.call(view, null).handle(Answer::of);
    assertThat(world.runUntil(answer::isDone, nanos)).isTrue();
    cluster.history.answered(request, answer.join());
    return answer.join();
  }

  private void cutOffStore(long nanos) {
    cluster.network.separate(cluster.servers.storeMachines, cluster.memberMachines(), nanos);
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "COMMAND", "LAMBDA", "PUT"})
  void aTimeoutNamesTheStoreAndTheStallShowsUntilItEnds(Kind kind) {
    cutOffStore(4 * SECOND);

    assertThat(await(b, kind, 1).text()).endsWith("waiting for the store");
    assertThat(b.leasehold().stats().storeStallMillis()).isBetween(1000L, 3000L);

    world.runFor(10 * SECOND);
    assertThat(b.leasehold().stats().storeStallMillis()).isZero();
  }

  @Test
  void soDoesOneOfAWriteToAKeyThatTheCoordinatorHasFoundVacant() {
    // Once a table's values are known to be small, a first write takes no key.
    var banks = b.leasehold().table("bank", Codecs.int64()).async();
    assertThat(finished(banks.put("first", 1L))).isCompleted();
    assertThat(finished(banks.get("first"))).isCompleted();
    cutOffStore(4 * SECOND);

    assertThat(finished(banks.put("second", 1L)).handle((done, e) -> e.getMessage()).join())
        .endsWith("waiting for the store");
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PUT"})
  void aTimeoutNamesTheCoordinator(Kind kind) {
    cutOff(b, cluster.servers.coordinatorMachines, 10 * SECOND);

    assertThat(await(b, kind, 1).text()).endsWith("waiting for the coordinator");
    assertThat(b.leasehold().stats().storeStallMillis()).isZero();
  }

  @Test
  void aTimeoutNamesAnOwnerThatLives() {
    write(b);
    cutOff(a, cluster.servers.storeMachines, 10 * SECOND);

    assertThat(
            within(SECOND, b.leasehold().withTimeout(Duration.ofMillis(500)), Kind.PUT, 0).text())
        .contains("waiting for its owner, member " + a.member());
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PUT"})
  void aTimeoutNamesASilentOwner(Kind kind) {
    write(b);
    a.crash();

    assertThat(within(SECOND, b.leasehold().withTimeout(Duration.ofMillis(900)), kind, 0).text())
        .contains("the lease of a silent owner, member " + a.member());
  }

  @Test
  void aTimeoutNamesAnEarlierWriteOfTheThread() {
    cutOffStore(10 * SECOND);
    start(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);

    assertThat(
            within(SECOND, b.leasehold().withTimeout(Duration.ofMillis(500)), Kind.LAMBDA, 1)
                .text())
        .contains("waiting for an earlier write of its thread");
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PUT", "TRANSFER"})
  void aWriteThatFailsFastDoesNotWaitForASilentOwnersLease(Kind kind) {
    Integer[] keys = kind == Kind.TRANSFER ? new Integer[] {1, 0} : new Integer[] {0};
    await(b, Kind.PUT, 1);
    write(b);
    a.crash();
    Leasehold fast = b.leasehold().failFast();
    within(500 * MILLISECOND, fast, kind, keys);
    world.runFor(200 * MILLISECOND);

    Answer answer = within(50 * MILLISECOND, fast, kind, keys);

    assertThat(answer.outcome()).isEqualTo(Outcome.NOT_APPLIED);
    assertThat(answer.text()).contains("member " + a.member()).endsWith("is silent");
    assertThat(within(SECOND, fast, Kind.GET, 0).outcome()).isEqualTo(Outcome.APPLIED);
    world.runFor(4 * SECOND);
    assertThat(within(SECOND, fast, kind, keys).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aWriteThatFailsFastSucceedsAfterTheOwnerHasLeftCleanly() {
    write(b);
    a.close(() -> {});
    world.runFor(2 * SECOND);

    assertThat(within(SECOND, b.leasehold().failFast(), Kind.COMMAND, 0).outcome())
        .isEqualTo(Outcome.APPLIED);
  }
}
