package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.key.Transition;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Network.Packet;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Small faults, each of which could stop a key for as long as it lasts. */
class OutageScenarioTest extends Stage {
  private void cutOffCoordinator(long nanos) {
    cluster.network.separate(cluster.servers.coordinatorMachines, cluster.memberMachines(), nanos);
  }

  @Test
  void aKeyThatIsHandedOverAsTheCoordinatorGoesIsStillWritten() {
    write(b);
    cutOffCoordinator(20 * SECOND);
    start(b, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(100 * MILLISECOND);
    assertThat(cluster.ownerOf(0)).isNull();

    for (int second = 0; second < 10; second++) {
      for (Service service : List.of(a, b)) {
        assertThat(cluster.await(service, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
        assertThat(read(service)).isEqualTo(stored());
      }
      world.runFor(SECOND);
    }
    assertThat(b.leasehold().stats().localReads()).isZero();

    world.runFor(15 * SECOND);
    write(b);
    assertThat(world.runUntil(() -> b.equals(cluster.ownerOf(0)), 100 * MILLISECOND)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void aKeyThatWasWrittenWithNoOwnerIsStillWrittenOnceTheCoordinatorHasGone(int afterMillis) {
    world.runFor(2 * SECOND);
    for (Kind kind : List.of(Kind.PREFER, Kind.RELEASE, Kind.DELETE)) {
      cluster.await(b, cluster.request(kind, Temper.WILLING, 0), null);
      world.runFor(SECOND);
    }
    assertThat(cluster.ownerOf(0)).isNull();
    cutOffCoordinator(20 * SECOND);
    world.runFor(afterMillis * MILLISECOND);

    for (int second = 0; second < 15; second++) {
      assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
      world.runFor(SECOND);
    }
  }

  /** After a long silence, a caller checks with the directory that the owner is still there. */
  @Test
  void aWriteThatAsksTheDirectoryAsItGoesStillReachesTheKnownOwner() {
    write(b);
    world.runFor(70 * SECOND);
    cutOffCoordinator(30 * SECOND);

    for (int second = 0; second < 10; second++) {
      assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
      world.runFor(SECOND);
    }
    assertThat(cluster.ownerOf(0)).isSameAs(a);
  }

  /** An earlier loan of the same epoch could be in the borrower's commit too. */
  @Test
  void aMemberThatStandsInLendsNothing() {
    cluster.await(c, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    cluster.await(b, cluster.request(Kind.COMMAND, Temper.WILLING, 1), null);
    write(b);
    cutOffCoordinator(10 * SECOND);
    start(b, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(2 * SECOND);
    write(b);
    assertThat(cluster.counts).containsKey(Service.countOf(Transition.STAND_IN));

    List<Packet> borrows = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof Forward forward && forward.ask().borrows()) {
            borrows.add(packet);
          }
        },
        5 * SECOND);
    cluster.await(b, cluster.request(Kind.TRANSFER, Temper.WILLING, 0, 1), null);

    assertThat(b.leasehold().stats().loans()).isZero();
    assertThat(borrows).anyMatch(packet -> packet.to().equals(b.machine()));
  }

  @Test
  void aKeyWhoseBorrowerDiesWhileTheCoordinatorIsAwayIsStillWritten() {
    cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    write(b);
    cutOffCoordinator(20 * SECOND);
    delay(a, CommitWrites.class, 60 * SECOND, SECOND);
    start(b, cluster.request(Kind.TRANSFER, Temper.WILLING, 1, 0), null);
    world.runFor(10 * MILLISECOND);
    assertThat(b.leasehold().stats().loans()).isOne();
    a.crash();

    Request own = cluster.request(Kind.COMMAND, Temper.WILLING, 1);
    assertThat(cluster.await(b.onThread(1), own, null).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aWriteThatTwoStallsOfTheStoreKeepFromItsTurnIsNotApplied() {
    cluster.slowStore(1600 * MILLISECOND, 3 * SECOND);
    for (int commits = 0; commits < 2; commits++) {
      start(a, purchase(), null);
      world.runFor(10 * MILLISECOND);
    }
    Request last = cluster.request(Kind.LAMBDA, Temper.WILLING, 0);

    assertThat(cluster.await(a, last, null).outcome()).isEqualTo(Outcome.NOT_APPLIED);
    world.runFor(5 * SECOND);
    assertThat(stored()).hasSize(3).doesNotContain(last.number());
    assertThat(cluster.await(a, last, null).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @Test
  void aLogoutHintGivesNoKeyUpWhileTheCoordinatorIsAway() {
    cutOffCoordinator(20 * SECOND);
    world.runFor(2 * SECOND);

    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);

    assertThat(cluster.await(a, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA", "PUT"})
  void anOwnerThatIsCutOffFromTheCoordinatorAloneBlocksNobody(Kind kind) {
    write(b);
    cutOff(a, cluster.servers.coordinatorMachines, 60 * SECOND);
    world.runFor(3300 * MILLISECOND);

    for (Service service : List.of(c, b, c, b)) {
      long startNanos = world.now();
      Answer answer = cluster.await(service, cluster.request(kind, Temper.WILLING, 0), null);
      assertThat(answer.outcome()).isEqualTo(Outcome.APPLIED);
      assertThat(world.now() - startNanos).isLessThan(100 * MILLISECOND);
    }
  }

  @Test
  void aKeyThatIsOnlyReadLeavesAnOwnerThatIsCutOffFromTheCoordinator() {
    write(b);
    cutOff(a, cluster.servers.coordinatorMachines, 60 * SECOND);
    world.runFor(4 * SECOND);

    read(b);
    read(b);

    assertThat(world.runUntil(() -> b.equals(cluster.ownerOf(0)), SECOND)).isTrue();
  }

  @Test
  void aPeerThatWasThoughtSilentIsForwardedToAgainWhileItKeepsCalling() {
    cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    write(b);
    cluster.network.cut(List.of(b.machine()), List.of(a.machine()), 500 * MILLISECOND);
    List<Answer> waiting = start(b, purchase(), null);
    for (int i = 0; i < 150; i++) {
      start(a, cluster.request(Kind.GET, Temper.WILLING, 1), null);
      world.runFor(10 * MILLISECOND);
    }

    assertThat(waiting).singleElement().matches(Answer::settled);
    assertThat(cluster.ownerOf(0)).isSameAs(a);
  }

  @Test
  void aReadOfAKeyWithNoValueTakesNothing() {
    cluster.await(b, cluster.request(Kind.GET, Temper.WILLING, 2), null);
    world.runFor(SECOND);

    assertThat(b.leasehold().stats().lookups()).isZero();
    assertThat(b.leasehold().stats().claims()).isZero();
  }

  @Test
  void aDeletedKeyIsGivenUpUnlessItIsStillAskedFor() {
    cluster.await(a, cluster.request(Kind.DELETE, Temper.WILLING, 0), null);
    cluster.await(a, cluster.request(Kind.DELETE, Temper.WILLING, 1), null);
    for (int second = 0; second < 25; second++) {
      cluster.await(a, cluster.request(Kind.GET, Temper.WILLING, 1), null);
      world.runFor(SECOND);
    }

    assertThat(cluster.ownerOf(0)).isNull();
    assertThat(cluster.ownerOf(1)).isSameAs(a);
  }

  @Test
  void aColdReadIsAnsweredByTheStoreAndTheKeyIsTakenBehindIt() {
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);

    assertThat(read(b)).containsExactly(first);
    assertThat(b.leasehold().stats().lookups()).isZero();

    world.runFor(SECOND);
    assertThat(read(b)).containsExactly(first);
    assertThat(b.leasehold().stats().localReads()).isOne();
  }

  @Test
  void anIdleMemberThatOwnsKeysSleeps() {
    world.runFor(5 * SECOND);
    long turns = a.engineTurns();

    world.runFor(60 * SECOND);

    assertThat(a.engineTurns() - turns).isLessThan(20);
  }
}
