package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.Look;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.lease.Living;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member A owns far more keys than may wait for it at the directory, and B comes to use them. */
class OrphansTest {
  private static final int KEYS = 200;
  private static final int LAST = KEYS - 1;

  /** The first keys are one of each table. */
  private static final int SEEN = 3;

  private static final int AT_DIRECTORY = MemberSettings.WAITS_AT_DIRECTORY;

  private final World world = new World(1, null);
  private final Cluster cluster =
      new Cluster(world, Mix.plain(3, KEYS, MovePolicy.NEVER_MOVE, true));
  private final Service a = cluster.services.get(0);
  private final Service b = cluster.services.get(1);
  private final Service c = cluster.services.get(2);
  private final List<Class<?>> sentByB = new ArrayList<>();

  @BeforeEach
  void giveEveryKeyToA() {
    for (int key = 0; key < KEYS; key++) {
      cluster.await(a, request(Kind.PUT, key), null);
      cluster.await(a, request(Kind.PREFER, key), null);
    }
    // A member that has seen no value of a table takes them to be large, and loads none unasked.
    for (int key = 0; key < SEEN; key++) {
      cluster.await(b, request(Kind.GET, key), null);
      cluster.await(c, request(Kind.GET, key), null);
    }
    world.runFor(6 * SECOND);
    cluster.network.watch(
        packet -> {
          if (packet.from().equals(b.machine())) {
            sentByB.add(packet.body().getClass());
          }
        },
        60 * SECOND);
  }

  @AfterEach
  void theHistoryIsSerializable() {
    cluster.history.check(KEYS);
    cluster.close();
  }

  @Test
  void writesWaitInTheirMemberAndThenNeedOneCommitEach() {
    a.crash();
    world.runFor(500 * MILLISECOND);
    List<Answer> answers = callAll(b, Kind.COMMAND);

    world.runFor(500 * MILLISECOND);
    assertThat(answers).isEmpty();
    assertThat(world.runUntil(() -> answers.size() == KEYS, 1200 * MILLISECOND)).isTrue();

    assertThat(answers).allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED);
    assertThat(sent(CommitWrites.class)).isEqualTo(KEYS);
    assertThat(sent(ReadKey.class)).isLessThan(KEYS * 5 / 4);
    // The first writes ask the directory beside the row, until rows have proved to name owners.
    assertThat(b.leasehold().stats().lookups()).isLessThan(KEYS / 4);
    assertThat(b.leasehold().stats().claims()).isEqualTo(AT_DIRECTORY);
  }

  @Test
  void theirGrantsFollowOnlyAsTheyAreUsedAgain() {
    a.crash();
    world.runFor(SECOND);
    callAll(b, Kind.COMMAND);
    world.runFor(5 * SECOND);
    assertThat(keysOf(b)).isEqualTo(AT_DIRECTORY);

    callAll(b, Kind.GET);
    world.runFor(SECOND);

    assertThat(keysOf(b)).isEqualTo(KEYS);
    assertThat(b.leasehold().stats().claims()).isEqualTo(KEYS);
  }

  @Test
  void readsThatASlowStoreHoldsUpBesideThemAskForNoGrant() {
    a.crash();
    world.runFor(500 * MILLISECOND);
    callAll(b, Kind.COMMAND);
    world.runFor(700 * MILLISECOND);
    cluster.slowStore(300 * MILLISECOND, 2 * SECOND);

    List<Answer> reads = new ArrayList<>();
    for (int tenth = 0; tenth < 10; tenth++) {
      b.call(request(Kind.GET, KEYS - 1 - tenth), null, reads::add);
      world.runFor(100 * MILLISECOND);
    }
    world.runFor(3 * SECOND);

    assertThat(reads).hasSize(10).allMatch(Answer::settled);
    assertThat(keysOf(b)).isEqualTo(AT_DIRECTORY);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 200})
  void aReadAndTheWriteThatFollowsItShareOneRow(int gapMillis) {
    loseA();

    List<Answer> reads = callAll(b, Kind.GET);
    world.runFor(gapMillis * MILLISECOND);
    List<Answer> writes = callAll(b, Kind.COMMAND);
    world.runFor(3 * SECOND);

    assertThat(reads).hasSize(KEYS).allMatch(Answer::settled);
    assertThat(writes).hasSize(KEYS).allMatch(each -> each.outcome() == Answer.Outcome.APPLIED);
    assertThat(sent(ReadKey.class)).isLessThan(KEYS * 5 / 4);
  }

  /** B's row is old by the time that it writes, so the store rejects that commit. */
  @Test
  void aKeptRowLosesNoWriteOfAnotherMember() {
    loseA();
    callAll(b, Kind.GET);
    world.runFor(2 * SECOND);
    cluster.await(c, request(Kind.COMMAND, LAST), null);

    Answer answer = cluster.await(b, request(Kind.COMMAND, LAST), null);

    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(cluster.servers.durable.trail(LAST)).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"GET, 500", "COMMAND, 500", "GET, 2500", "COMMAND, 2500"})
  void rowsThatAreLateSendNoFloodToTheDirectory(Kind kind, int silentMillis) {
    learnThatRowsNameOwners();
    a.machine().pause(60 * SECOND);
    b.call(request(Kind.COMMAND, 0), null, answer -> {});
    world.runFor(silentMillis * MILLISECOND);
    sentByB.clear();
    cluster.slowStore(700 * MILLISECOND, SECOND);

    List<Answer> answers = callAll(b, kind);
    world.runFor(690 * MILLISECOND);

    assertThat(sent(Guess.class) + sent(Look.class)).isLessThan(KEYS / 10);
    world.runFor(3 * SECOND);
    assertThat(answers).hasSize(KEYS).allMatch(Answer::settled);
  }

  /** Kills A, which B finds out by calling it. */
  private void loseA() {
    a.crash();
    b.call(request(Kind.COMMAND, 0), null, answer -> {});
    world.runFor(500 * MILLISECOND);
    sentByB.clear();
  }

  @Test
  void aLostNoticeIsMadeUpForByTheNextRenewal() {
    cluster.network.delay(
        packet -> packet.body() instanceof RosterNews, 60 * SECOND, 3100 * MILLISECOND);
    a.crash();
    world.runFor(2 * SECOND);
    List<Answer> answers = callAll(b, Kind.COMMAND);

    assertThat(world.runUntil(() -> answers.size() == KEYS, 1700 * MILLISECOND)).isTrue();
    assertThat(answers).allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED);
  }

  @Test
  void anOwnerThatStillRenewsHasAllOfThemRecalled() {
    cluster.network.separate(List.of(a.machine()), List.of(b.machine()), 60 * SECOND);
    callAll(b, Kind.COMMAND);

    assertThat(world.runUntil(() -> keysOf(b) == KEYS, 4 * SECOND)).isTrue();
    assertThat(cluster.servers.ownership.expiries()).isZero();
  }

  @Test
  void anOwnerThatWasOnlyPausedKeepsThem() {
    a.machine().pause(1500 * MILLISECOND);
    List<Answer> answers = callAll(b, Kind.COMMAND);

    assertThat(world.runUntil(() -> answers.size() == KEYS, 2500 * MILLISECOND)).isTrue();
    assertThat(answers).allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED);
    assertThat(keysOf(a)).isEqualTo(KEYS);
  }

  @Test
  void twoMembersThatStandInForTheSameKeysBothApplyOnce() {
    a.crash();
    world.runFor(SECOND);
    List<Answer> atB = callAll(b, Kind.COMMAND);
    List<Answer> atC = callAll(c, Kind.COMMAND);
    world.runFor(3 * SECOND);

    assertThat(List.of(atB, atC))
        .allSatisfy(
            answers ->
                assertThat(answers)
                    .hasSize(KEYS)
                    .allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED));
    assertThat(IntStream.range(0, KEYS))
        .allMatch(key -> cluster.servers.durable.trail(key).length == 3);
  }

  @Test
  void aRowThatNamesALivingOwnerSparesTheDirectory() {
    callAll(b, Kind.GET);
    world.runFor(SECOND);
    callAll(b, Kind.GET);
    world.runFor(SECOND);
    callAll(b, Kind.COMMAND);
    world.runFor(SECOND);

    assertThat(sent(ReadKey.class)).isEqualTo(KEYS - SEEN);
    assertThat(sentByB).doesNotContain(Look.class, Acquire.class, ClaimKey.class);
  }

  /** B has heard nothing of the new owner, whose id is missing from B's roster as A's is. */
  @Test
  void aMemberThatJoinedAfterTheLastNewsIsNotTakenForEnded() {
    a.crash();
    world.runFor(4 * SECOND);
    cluster.network.delay(
        packet -> packet.to().equals(b.machine()) && packet.body() instanceof RosterNews,
        60 * SECOND,
        60 * SECOND);
    Service newcomer = cluster.replace(a, false);
    assertThat(world.runUntil(newcomer::up, SECOND)).isTrue();
    cluster.await(newcomer, request(Kind.PREFER, SEEN), null);

    cluster.await(b, request(Kind.COMMAND, SEEN), null);
    cluster.await(newcomer, request(Kind.GET, SEEN), null);

    assertThat(sentByB).contains(Look.class).doesNotContain(CommitWrites.class);
  }

  /** A retired coordinator may have had a member at this address, and its ids mean nothing here. */
  @Test
  void newsForAnotherLeaseIsIgnored() {
    Node other =
        new Node(world, cluster.network, new Machine(world, "old", 1), new Address("old", 0));
    other.start(new Rpc(other));
    Living nobody = Living.of(1000, 1, Long.MAX_VALUE, 1000, List.of());
    RosterNews news = new RosterNews(0, nobody, 0, List.of(), List.of());
    other.execute(() -> other.send(new Address(b.machine().name(), 0), news));
    world.runFor(100 * MILLISECOND);

    callAll(b, Kind.COMMAND);
    world.runFor(SECOND);

    assertThat(sentByB).doesNotContain(CommitWrites.class);
  }

  /** The row goes on naming A, which cannot tell the store. */
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA"})
  void aKeyIsNotSentBackToTheMemberThatGaveItUp(Kind kind) {
    learnThatRowsNameOwners();
    cluster.network.separate(List.of(a.machine()), cluster.servers.storeMachines, 60 * SECOND);
    cluster.await(a, request(Kind.RELEASE, LAST), null);
    world.runFor(SECOND);
    long claims = a.leasehold().stats().claims();
    long beganNanos = world.now();

    Answer answer = cluster.await(b, request(kind, LAST), null);

    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.APPLIED);
    assertThat(world.now() - beganNanos).isLessThan(50 * MILLISECOND);
    assertThat(a.leasehold().stats().claims()).isEqualTo(claims);
  }

  /** B has read too few rows to rely on them, so it asks the directory too. */
  @ParameterizedTest
  @EnumSource(names = {"COMMAND", "LAMBDA"})
  void theOwnerThatARowNamesIsReachedWhileTheCoordinatorIsDown(Kind kind) {
    cluster.servers.coordinatorMachines.forEach(machine -> machine.pause(60 * SECOND));
    world.runFor(5 * SECOND);

    List<Answer> answers = callAll(b, kind);

    assertThat(world.runUntil(() -> answers.size() == KEYS, SECOND)).isTrue();
    assertThat(answers).allMatch(answer -> answer.outcome() == Answer.Outcome.APPLIED);
  }

  private void learnThatRowsNameOwners() {
    for (int key = SEEN; key < KEYS / 2; key++) {
      cluster.await(b, request(Kind.GET, key), null);
    }
  }

  private Request request(Kind kind, int key) {
    return cluster.request(kind, Temper.WILLING, key);
  }

  private List<Answer> callAll(Service through, Kind kind) {
    List<Answer> answers = new ArrayList<>();
    for (int key = 0; key < KEYS; key++) {
      // Each comes from a thread of its own.
      through.onThread(key + 1).call(request(kind, key), null, answers::add);
    }
    return answers;
  }

  private long sent(Class<?> kind) {
    return sentByB.stream().filter(kind::equals).count();
  }

  private long keysOf(Service member) {
    return IntStream.range(0, KEYS).filter(key -> member.equals(cluster.ownerOf(key))).count();
  }
}
