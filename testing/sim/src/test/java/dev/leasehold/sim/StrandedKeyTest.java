package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.lease.DirectoryMessages;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A member that keeps its lease, but has lost a link, keeps nothing from the others. */
class StrandedKeyTest extends Stage {
  @BeforeEach
  void letEveryMemberRenew() {
    world.runFor(2 * SECOND);
  }

  @Test
  void aKeyWhoseLookUpsAreStuckLeavesItsOwner() {
    needLookUps(a, 0);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    assertThat(retry(b, purchase(), order("next")).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @CsvSource({
    "COMMAND, 100, true",
    "COMMAND, 500, true",
    "LAMBDA, 500, true",
    "LAMBDA, 3000, true",
    "LAMBDA, 20000, true",
    "COMMAND, 100, false",
    "COMMAND, 500, false",
    "LAMBDA, 500, false",
    "LAMBDA, 3000, false",
    "LAMBDA, 20000, false"
  })
  void itDoesSoWhateverTheCallsKindAndTimeout(Kind kind, int timeoutMillis, boolean idIsFresh) {
    needLookUps(a, 0);
    read(b);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    leavesForB(cluster.request(kind, Temper.REFUSING, 0), timeoutMillis, idIsFresh);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void soDoesItIfOnlyABorrowedKeyNeedsALookUp(boolean idIsFresh) {
    needLookUps(b, 1);
    read(b);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    leavesForB(cluster.request(Kind.TRANSFER, Temper.REFUSING, 1, 0), 3000, idIsFresh);
  }

  private void needLookUps(Service owner, int key) {
    for (int i = 0; i <= 20; i++) {
      cluster.await(
          owner, cluster.request(Kind.COMMAND, Temper.WILLING, key), order("earlier" + i));
    }
    // The next tenure does not know what is in the archive.
    cluster.await(owner, cluster.request(Kind.RELEASE, Temper.WILLING, key), null);
    cluster.await(owner, cluster.request(Kind.PREFER, Temper.WILLING, key), null);
  }

  /**
   * Repeats a request that commits a refusal, and so changes nothing that the history lacks. The
   * first try of a fresh id leaves its check to the commit.
   */
  private void leavesForB(Request request, int timeoutMillis, boolean idIsFresh) {
    Leasehold view = b.leasehold().withTimeout(Duration.ofMillis(timeoutMillis));
    RequestId id =
        idIsFresh
            ? RequestId.of("next", Instant.ofEpochMilli(b.machine().wallMillis()))
            : order("next");
    long endNanos = world.now() + 4 * SECOND;
    CompletableFuture<String> call = request.call(view, id);
    while (world.now() < endNanos && cluster.ownerOf(0) != b) {
      world.runFor(50 * MILLISECOND);
      call = call.isDone() ? request.call(view, id) : call;
    }

    assertThat(cluster.ownerOf(0)).isSameAs(b);
    assertThatThrownBy(finished(request.call(b.leasehold(), id))::join)
        .hasCauseInstanceOf(RefusedException.class);
  }

  @Test
  void aKeyWhoseCommitIsStuckGoesToACallerThatLacksTheProcedure() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    c.crash();
    Service old = cluster.replace(c, true);
    assertThat(world.runUntil(old::up, 5 * SECOND)).isTrue();
    write(old);
    write(old);
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);

    assertThat(retry(old, purchase(), order("next")).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PREFER"})
  void aKeyWhoseReleaseCannotReachTheDirectoryGoesToItsNextCaller(Kind kind) {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    delay(a, DirectoryMessages.Release.class, 60 * SECOND, 60 * SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);

    Answer answer = cluster.await(b, cluster.request(kind, Temper.WILLING, 0), null);

    assertThat(answer.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    world.runFor(70 * SECOND);
    write(c);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PREFER"})
  void aKeyWhoseGrantWasLostWithTheLinkGoesToItsNextCaller(Kind kind) {
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof DirectoryMessages.Placed,
        60 * SECOND,
        60 * SECOND);
    start(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(50 * MILLISECOND);
    delay(a, DirectoryMessages.Release.class, 60 * SECOND, 60 * SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    world.runFor(20 * SECOND);
    // If the row came first, B would write the key at once, and leave the lost grant alone.
    delay(b, ShardMessages.ReadKey.class, 20 * MILLISECOND, MILLISECOND);

    Answer answer = cluster.await(b, cluster.request(kind, Temper.WILLING, 0), null);

    assertThat(answer.outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    world.runFor(70 * SECOND);
    write(c);
  }

  @Test
  void aMemberThatCannotReachTheDirectoryKeepsNoCallsForAnothersKey() {
    cluster.await(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    write(b);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    cluster.await(c, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    delay(a, DirectoryMessages.Acquire.class, 60 * SECOND, 60 * SECOND);
    start(a, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(100 * MILLISECOND);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);

    assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aSweeperThatIsCutOffFromTheStoreLosesItsTurn() {
    c.sweep(0);
    world.runFor(3 * SECOND);
    cutOff(c, cluster.servers.storeMachines, 100 * SECOND);
    Request brief = purchase();
    cluster.await(
        a,
        new Request(
            brief.number(),
            brief.kind(),
            brief.keys(),
            brief.effects(),
            brief.temper(),
            null,
            List.of(1000L)),
        null);
    world.runFor(100 * MILLISECOND);
    assertThat(stored()).isNotNull();

    assertThat(world.runUntil(() -> stored() == null, 30 * SECOND)).isTrue();
  }
}
