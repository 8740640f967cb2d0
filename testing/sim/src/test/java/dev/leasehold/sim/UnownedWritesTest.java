package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.lease.DirectoryMessages;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes to a key that its last owner has released. */
class UnownedWritesTest extends Stage {
  /** The requests that B sends. */
  private final List<Class<?>> sent = new ArrayList<>();

  @BeforeEach
  void letEveryMemberSeeAValueAndFreeTheKey() {
    cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    cluster.await(b, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);

    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    cluster.await(c, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    world.runFor(SECOND);
    cluster.network.watch(
        packet -> {
          if (packet.from().equals(b.machine())) {
            sent.add(packet.body().getClass());
          }
        },
        10 * SECOND);
  }

  @Test
  void aFirstWriteNeedsNoGrantAndTheKeyIsTakenBehindIt() {
    int written = write(b);

    assertThat(sent)
        .containsOnlyOnce(DirectoryMessages.Look.class, ShardMessages.CommitWrites.class)
        .doesNotContain(DirectoryMessages.Acquire.class, ShardMessages.ClaimKey.class);
    world.runFor(SECOND);
    long localReads = b.leasehold().stats().localReads();
    assertThat(read(b)).containsExactly(first, written);
    assertThat(b.leasehold().stats().localReads()).isEqualTo(localReads + 1);
  }

  @Test
  void preferReturnsOnlyOnceTheKeyIsReadFromHere() {
    delay(b, DirectoryMessages.Acquire.class, 50 * MILLISECOND, SECOND);
    List<Answer> written = start(b, purchase(), null);
    world.runUntil(() -> sent.contains(ShardMessages.CommitWrites.class), SECOND);

    Answer preferred = cluster.await(b, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    world.runUntil(() -> !written.isEmpty(), SECOND);

    assertThat(preferred.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    long localReads = b.leasehold().stats().localReads();
    assertThat(read(b)).hasSize(2);
    assertThat(b.leasehold().stats().localReads()).isEqualTo(localReads + 1);
  }

  @Test
  void twoWritersAtTheSameEpochBothApplyOnce() {
    Request ofB = purchase();
    Request ofC = purchase();
    List<Answer> atB = start(b, ofB, null);
    List<Answer> atC = start(c, ofC, null);
    world.runFor(SECOND);

    assertThat(List.of(atB.get(0), atC.get(0)))
        .allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED);
    assertThat(stored()).containsExactlyInAnyOrder(first, ofB.number(), ofC.number());
  }

  @Test
  void aCommitThatANewOwnersClaimHasPassedIsRunAgainAtThatOwner() {
    delay(b, ShardMessages.CommitWrites.class, 80 * MILLISECOND, 20 * MILLISECOND);
    Request late = purchase();
    List<Answer> answers = start(b, late, null);
    world.runFor(20 * MILLISECOND);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    assertThat(read(c)).containsExactly(first);

    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    assertThat(read(c)).containsExactly(first, late.number());
  }

  @Test
  void aRowThatAnOwnerMayNotBeShowingYetIsNotTrusted() {
    delay(b, ShardMessages.ReadKey.class, 40 * MILLISECOND, 5 * MILLISECOND);
    List<Answer> answers = start(b, purchase(), null);
    world.runFor(5 * MILLISECOND);
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 0), null);
    write(c);
    assertThat(world.runUntil(() -> !answers.isEmpty(), SECOND)).isTrue();
    assertThat(sent)
        .contains(DirectoryMessages.Look.class, DirectoryMessages.Acquire.class)
        .doesNotContain(ShardMessages.CommitWrites.class);
  }

  /** Coordinators that have come back empty meanwhile may have granted a lower one. */
  @ParameterizedTest
  @ValueSource(ints = {3500, 6000})
  void anEpochThatWasNeverClaimedIsNotUsedALeaseLater(int readMillis) {
    claimWithNoName();
    delay(b, ShardMessages.ReadKey.class, readMillis * MILLISECOND, readMillis * MILLISECOND);
    List<Answer> timedOut = start(b, purchase(), null);
    world.runFor(2 * SECOND);
    cutOff(b, cluster.servers.coordinatorMachines, 20 * SECOND);
    world.runFor(3500 * MILLISECOND);
    assertThat(timedOut).singleElement().matches(it -> it.outcome() != Answer.Outcome.APPLIED);

    cluster.await(b, purchase(), null);

    assertThat(stored()).containsExactly(first);
    assertThat(sent).doesNotContain(ShardMessages.ClaimKey.class, ShardMessages.CommitWrites.class);
  }

  /** Leaves the row as a release before 0.12.0 would have, so only the directory can answer. */
  private void claimWithNoName() {
    cluster.await(c, cluster.request(Kind.PREFER, Temper.WILLING, 1), null);
    long epoch = cluster.servers.ownership.epochOf(Request.key(1));
    c.withStore(store -> store.claim(Request.key(0), epoch, claim -> {}));
    world.runFor(100 * MILLISECOND);
  }

  @Test
  void aReleasedKeyIsWrittenWithNoAnswerFromTheDirectory() {
    delay(b, DirectoryMessages.Look.class, 10 * SECOND, 10 * SECOND);
    long beganNanos = world.now();

    int written = write(b);

    assertThat(world.now() - beganNanos).isLessThan(50 * MILLISECOND);
    assertThat(stored()).containsExactly(first, written);
  }

  @Test
  void aRowThatNamesNoOwnerIsNotTakenToBeFree() {
    claimWithNoName();
    delay(b, DirectoryMessages.Look.class, 300 * MILLISECOND, SECOND);
    List<Answer> answers = start(b, purchase(), null);

    world.runFor(250 * MILLISECOND);
    assertThat(sent).doesNotContain(ShardMessages.CommitWrites.class);
    world.runFor(250 * MILLISECOND);
    assertThat(answers).singleElement().matches(it -> it.outcome() == Answer.Outcome.APPLIED);
  }

  @Test
  void oneThatWasClaimedIsUsedWhileTheCoordinatorIsAway() {
    start(b, purchase(), null);
    world.runUntil(() -> sent.contains(ShardMessages.CommitWrites.class), SECOND);
    cutOff(b, cluster.servers.coordinatorMachines, 60 * SECOND);
    world.runFor(30 * SECOND);

    int written = write(b);

    assertThat(stored()).hasSize(3).endsWith(written);
  }

  @Test
  void aKeyThatStaysBusyIsTaken() {
    for (int i = 0; i < 60; i++) {
      start(b, purchase(), null);
      world.runFor(MILLISECOND / 2);
    }

    assertThat(sent).contains(DirectoryMessages.Look.class, DirectoryMessages.Acquire.class);
    world.runFor(SECOND);
    assertThat(stored()).hasSize(61);
  }
}
