package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Kinds of fault that similar systems have had, each played out once. */
class FaultScenarioTest extends Stage {
  @Test
  void aPurchaseWhoseOwnerDiesBeforeReplyingIsChargedOnce() {
    Request purchase = purchase();
    start(b, purchase, order("sword"));
    awaitStored(purchase);
    a.crash();
    b.crash();
    int later = write(c);
    assertThat(retry(c, purchase, order("sword")).text()).isEqualTo("<" + first + ">");
    assertThat(read(c)).containsExactly(first, purchase.number(), later);
  }

  @Test
  void aCommitThatArrivesAfterItsTimeoutAppliesOnce() {
    delay(a, CommitWrites.class, 8 * SECOND, 4 * SECOND);
    Request slow = purchase();
    Answer answer = cluster.await(a, slow, null);
    assertThat(answer.outcome()).isEqualTo(Outcome.UNKNOWN);
    assertThat(read(a)).containsExactly(first);
    int next = write(a);
    world.runFor(12 * SECOND);
    assertThat(retry(b, slow, answer.retryId()).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(read(b)).containsExactly(first, slow.number(), next);
  }

  @Test
  void depositsOnBothSidesOfAPartitionSurvive() {
    cutOff(a, cluster.servers.coordinatorMachines, 8 * SECOND);
    cutOff(a, cluster.memberMachines(), 8 * SECOND);
    int inside = write(a);
    int outside = write(b);
    int healed = write(a);
    assertThat(read(c)).containsExactly(first, inside, outside, healed);
  }

  @Test
  void anOwnerThatCannotReachTheStoreLosesItsKeyWithinFiveSeconds() {
    long startNanos = world.now();
    cutOff(a, cluster.servers.storeMachines, 60 * SECOND);
    write(b);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    assertThat(world.now() - startNanos).isLessThan(5 * SECOND);
  }

  @Test
  void anOwnerWhoseEngineHangsLosesItsKeyWithinTenSeconds() {
    long startNanos = world.now();
    a.hangEngine(60 * SECOND);
    write(b);
    assertThat(cluster.ownerOf(0)).isSameAs(b);
    assertThat(world.now() - startNanos).isLessThan(10 * SECOND);
  }

  @Test
  void writesThatWereSentToASilentOwnerDoNotQueueForTheSideThread() {
    write(b);
    cutOff(a, cluster.machines(), 20 * SECOND);
    world.runFor(SECOND);
    List<List<Answer>> calls =
        Stream.generate(() -> start(b, purchase(), null)).limit(900).toList();
    world.runFor(3 * SECOND);
    assertThat(calls).allMatch(answers -> answers.get(0).outcome() == Outcome.APPLIED);
  }

  @Test
  void aDeadOwnersKeyRecoversWhileTheLeaderChangesEveryTwoSeconds() {
    a.crash();
    for (int i = 0; i < 10; i++) {
      world.after((2 * i + 1) * SECOND, cluster.servers.groups.get(0)::elect);
    }
    long startNanos = world.now();
    write(b);
    assertThat(world.now() - startNanos).isBetween(1500 * MILLISECOND, 5 * SECOND);
    assertThat(cluster.servers.ownership.expiries()).isOne();
  }

  @Test
  void repliesThatTheCoordinatorSentFiveSecondsAgoServeNothingStale() {
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && cluster.servers.coordinatorMachines.contains(p.from()),
        5 * SECOND,
        2 * SECOND);
    start(a, cluster.request(Kind.GET, Temper.WILLING, 1), null);
    world.runFor(600 * MILLISECOND);
    cutOff(a, cluster.machines(), 20 * SECOND);
    int written = write(b);
    Request other = cluster.request(Kind.COMMAND, Temper.WILLING, 1);
    assertThat(cluster.await(b, other, null).outcome()).isEqualTo(Outcome.APPLIED);
    for (int i = 0; i < 40; i++) {
      start(a, cluster.request(Kind.GET, Temper.WILLING, i % 2), null);
      world.runFor(100 * MILLISECOND);
    }
    assertThat(a.leasehold().stats().localReads()).isZero();
    world.runFor(20 * SECOND);
    assertThat(read(a)).containsExactly(first, written);
  }

  @Test
  void aDelayedWriteIsFencedByANewOwnerThatOnlyLoadedTheKey() {
    delay(a, CommitWrites.class, 6 * SECOND, SECOND);
    start(a, purchase(), null);
    world.runFor(MILLISECOND);
    a.crash();
    read(b);
    assertThat(world.runUntil(() -> b.equals(cluster.ownerOf(0)), 5 * SECOND)).isTrue();
    world.runFor(6 * SECOND);
    assertThat(stored()).containsExactly(first);
  }

  @Test
  void aKeyThatIsOnlyReadIsTakenFromAPausedOwner() {
    read(b);
    a.machine().pause(20 * SECOND);
    assertThat(read(b)).containsExactly(first);
    assertThat(world.runUntil(() -> b.equals(cluster.ownerOf(0)), 5 * SECOND)).isTrue();
  }

  @Test
  void aFreshMemberOnADeadOwnersAddressDoesNotAnswerForIt() {
    read(b);
    a.crash();
    long startNanos = world.now();
    Service heir = cluster.replace(a, false);
    assertThat(world.runUntil(heir::up, SECOND)).isTrue();
    assertThat(read(b)).containsExactly(first);
    assertThat(heir.leasehold().stats().served()).isZero();
    int written = write(b);
    assertThat(world.now() - startNanos).isGreaterThan(1500 * MILLISECOND);
    assertThat(read(heir)).containsExactly(first, written);
  }

  @Test
  void anOwnerPausedInTheMiddleOfAReadAndAWriteRejoins() {
    long oldId = a.member();
    Request interrupted = purchase();
    List<Answer> writing = start(a, interrupted, order("shield"));
    Request meanwhile = purchase();
    world.after(SECOND, () -> start(b, meanwhile, null));
    world.after(0, () -> a.machine().pause(15 * SECOND));
    a.machine().stallInClock(0, 15 * SECOND);
    read(a);
    assertThat(world.runUntil(() -> !writing.isEmpty() && a.steady(), 5 * SECOND)).isTrue();
    assertThat(a.member()).isNotEqualTo(oldId);
    assertThat(retry(a, interrupted, order("shield")).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(read(a)).containsExactly(first, meanwhile.number(), interrupted.number());
  }

  @Test
  void aRetryThatFindsItsReceiptInTheArchiveWaitsUntilTheOwnerShowsTheWrite() {
    // An id of this age is always looked up. The second look-up arrives after the first copy's
    // commit.
    RequestId id = RequestId.of("old", Instant.ofEpochMilli(Machine.START_MILLIS - 60_000));
    Request purchase = purchase();
    start(a, purchase, id);
    world.runFor(MILLISECOND / 5);
    delay(a, FindReceipt.class, 10 * MILLISECOND, SECOND);
    cluster.network.delay(p -> p.body() instanceof Verdict, 40 * MILLISECOND, SECOND);
    assertThat(cluster.await(a, purchase, id).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(read(a)).containsExactly(first, purchase.number());
  }

  @Test
  void aRunnerShowsNoOldValueOnceALenderHasReloadedTheNewOne() {
    cluster.await(b, cluster.request(Kind.PUT, Temper.WILLING, 1), null);
    read(b);
    // The loan goes out with the call and is 80 ms old when the commit is sent.
    delay(b, PeerMessage.Forward.class, 80 * MILLISECOND, MILLISECOND);
    cluster.network.cut(List.of(a.machine()), List.of(b.machine()), SECOND);
    cluster.network.delay(
        p -> p.to().equals(a.machine()) && p.body() instanceof Verdict, 200 * MILLISECOND, SECOND);
    Request trade = cluster.request(Kind.TRANSFER, Temper.WILLING, 1, 0);
    start(b, trade, null);
    awaitStored(trade);
    assertThat(cluster.await(b, cluster.request(Kind.GET, Temper.WILLING, 1), null).text())
        .endsWith("," + trade.number() + ">");
    assertThat(read(a)).containsExactly(first, trade.number());
  }

  @Test
  void aWallClockThatWasFarAheadLeavesTheKeyWritable() {
    long dayMillis = Duration.ofDays(1).toMillis();
    a.machine().jumpWallClock(dayMillis);
    write(a);
    // A reloaded row still holds its last receipt.
    cluster.await(a, cluster.request(Kind.RELEASE, Temper.WILLING, 0), null);
    a.machine().jumpWallClock(dayMillis);
    write(a);
    a.machine().jumpWallClock(-2 * dayMillis);
    assertThat(cluster.await(b, purchase(), null).outcome()).isEqualTo(Outcome.APPLIED);
  }
}
