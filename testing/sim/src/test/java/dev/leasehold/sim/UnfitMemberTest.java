package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.RequestId;
import dev.leasehold.internal.feed.Recipient;
import dev.leasehold.internal.feed.Worker;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.game.Shop;
import dev.leasehold.sim.game.TimerRules;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Feeds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Work leaves a member that cannot do it, and stays where it is if no other could either. */
class UnfitMemberTest {
  private static final List<String> NAMES = IntStream.range(0, 80).mapToObj(i -> "n" + i).toList();
  private static final long FAULT_NANOS = 40 * SECOND;

  /** This key is on the shard of key 0. */
  private static final int NEIGHBOUR = 2;

  /** How a link to the store fails. */
  enum Cut {
    DROPS,
    STALLS,
    DROPS_BEFORE_GATEWAYS,
    STALLS_BEFORE_GATEWAYS
  }

  private final World world = new World(1, null);
  private Cluster cluster;
  private Cut cut;
  private Service a;
  private Service b;
  private long workers;

  @AfterEach
  void close() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void aTransferTakesTwoSecondsThoughItsCutOffOwnerKeepsReading(Cut how) {
    start(how, 2);
    own(a, 0, 1);
    every(10 * MILLISECOND, () -> List.of(0, 1).forEach(a::readUnrecorded));
    cluster.network.delay(
        p -> p.from().equals(b.machine()) && p.body() instanceof Acquire,
        120 * MILLISECOND,
        FAULT_NANOS);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    for (int i = 0; i < 100; i++) {
      assertThat(call(b, Kind.TRANSFER, 0, 1)).isEqualTo(Outcome.APPLIED);
      world.runFor(100 * MILLISECOND);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMemberThatHasGivenItsKeysAwayReportsTheCutForAsLongAsItLasts(Cut how) {
    start(how, 2);
    own(a, 0);
    cutFromStore(List.of(a.machine()), 30 * SECOND);
    assertThat(call(b, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);

    world.runFor(25 * SECOND);
    assertThat(a.leasehold().problems()).anyMatch(problem -> problem.contains("The store"));
    world.runFor(10 * SECOND);
    assertThat(a.leasehold().problems()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aCallerWhoseCommitWasSlowTakesAKeyFromAnOwnerWithNoStore(Cut how) {
    start(how, 2);
    own(a, 0);
    own(b, 1);
    cluster.slowStore(700 * MILLISECOND, 700 * MILLISECOND);
    assertThat(call(b, Kind.PUT, 1)).isEqualTo(Outcome.APPLIED);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    assertThat(call(b, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource
  void aMemberThatHasJustGotTheStoreBackTakesAKeyFromTheNextToLoseIt(Cut how) {
    start(how, 2);
    own(a, 0);
    own(b, 1);
    cutFromStore(List.of(b.machine()), 4 * SECOND);
    call(b, Kind.PUT, 1);
    assertThat(world.runUntil(() -> call(b, Kind.PUT, 1) == Outcome.APPLIED, 9 * SECOND)).isTrue();
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    assertThat(call(b, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);
  }

  @ParameterizedTest
  @EnumSource
  void aMemberWithNoStoreTakesNoKeyByPreferringIt(Cut how) {
    start(how, 2);
    own(a, 0);
    own(b, NEIGHBOUR);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    call(a, Kind.PUT, 0);

    assertThat(call(a, Kind.PREFER, NEIGHBOUR)).isEqualTo(Outcome.NOT_APPLIED);
    assertThat(cluster.ownerOf(NEIGHBOUR)).isSameAs(b);
  }

  /** An id of some age makes the owner look for its receipt in the store before it commits. */
  @ParameterizedTest
  @EnumSource
  void aWriteThatWaitsForItsReceiptFollowsItsKey(Cut how) {
    start(how, 2);
    own(a, 0, NEIGHBOUR);
    RequestId id = RequestId.of("order", Instant.ofEpochMilli(Machine.START_MILLIS - 60_000));
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    for (int key : List.of(0, NEIGHBOUR)) {
      long startNanos = world.now();
      Request put = cluster.request(Kind.PUT, Temper.WILLING, key);
      assertThat(cluster.await(b, put, id).outcome()).isEqualTo(Outcome.APPLIED);
      assertThat(world.now() - startNanos).isLessThan((key == 0 ? 2500 : 500) * MILLISECOND);
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyTheFirstKeyWaitsUntilItsOwnerKnowsThatItHasNoStore(Cut how) {
    start(how, 2);
    own(a, 0, NEIGHBOUR);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    assertThat(call(b, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);
    long startNanos = world.now();

    assertThat(call(b, Kind.PUT, NEIGHBOUR)).isEqualTo(Outcome.APPLIED);
    assertThat(world.now() - startNanos).isLessThan(Tuning.SLOW_SERVER_NANOS);
  }

  /** A feed's worker depends on such writes to say that it has lost the store. */
  @ParameterizedTest
  @EnumSource
  void aMemberWithNoStoreWritesThroughTheOwnerThatAVacantKeyGets(Cut how) {
    start(how, 2);
    own(a, 0, NEIGHBOUR);
    // Until a table's values are known to be small, a write takes its key.
    IntStream.range(0, 100).forEach(unused -> call(a, Kind.PUT, 0));
    call(a, Kind.RELEASE, 0);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    assertThat(call(b, Kind.PUT, NEIGHBOUR)).isEqualTo(Outcome.APPLIED);
    List<Answer> answers = new ArrayList<>();
    a.call(cluster.request(Kind.PUT, Temper.WILLING, 0), null, answers::add);
    world.runFor(20 * MILLISECOND);
    call(b, Kind.PREFER, 0);

    world.runFor(SECOND);
    assertThat(answers).singleElement().matches(Answer::settled);
  }

  @ParameterizedTest
  @EnumSource
  void aMemberWithNoStoreFindsAKeyThatItsHeirHasPassedOn(Cut how) {
    start(how, 3);
    own(a, 0);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    assertThat(call(b, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);
    call(b, Kind.RELEASE, 0);
    long startNanos = world.now();

    assertThat(call(a, Kind.PUT, 0)).isEqualTo(Outcome.APPLIED);
    assertThat(world.now() - startNanos).isLessThan(Tuning.SLOW_SERVER_NANOS);
  }

  @ParameterizedTest
  @EnumSource
  void keysComeToRestAndAreReadWhileTheStoreIsDownForAll(Cut how) {
    start(how, 2);
    assertThat(movesInThirtySecondsOf(() -> cutFromStore(cluster.memberMachines(), FAULT_NANOS)))
        .isLessThanOrEqualTo(2);
  }

  @Test
  void aKeyMovesAtMostEveryFiveSecondsWhileTheStoreAnswersOnlyReads() {
    start(Cut.STALLS, 2);
    long moves =
        movesInThirtySecondsOf(
            () ->
                cluster.network.delay(
                    p -> p.body() instanceof Verdict || p.body() instanceof Claimed,
                    FAULT_NANOS,
                    FAULT_NANOS));
    assertThat(moves).isLessThanOrEqualTo(2 * 30 / 5);
  }

  /** Both members write two keys, and a third must stay readable. */
  private long movesInThirtySecondsOf(Runnable fault) {
    own(a, 0, 2);
    own(b, 1);
    fault.run();
    for (int round = 0; round < 10; round++) {
      a.call(cluster.request(Kind.PUT, Temper.WILLING, round % 2), null, unused -> {});
      call(b, Kind.PUT, round % 2);
      assertThat(call(b, Kind.GET, 2)).isEqualTo(Outcome.APPLIED);
    }
    return a.leasehold().stats().moves() + b.leasehold().stats().moves();
  }

  @ParameterizedTest
  @EnumSource
  void aFeedsPartsLeaveAMemberWithNoStoreAndComeBackWithIt(Cut how) {
    start(how, 2);
    Set<String> atA = subscribe(a, 1);
    Set<String> atB = subscribe(b, 1);
    cutFromStore(List.of(a.machine()), 20 * SECOND);
    sellAll();

    assertThat(world.runUntil(() -> atB.size() == NAMES.size(), 4500 * MILLISECOND)).isTrue();
    assertThat(a.leasehold().problems()).isNotEmpty();

    world.runFor(25 * SECOND);
    atB.clear();
    sellAll();
    world.runFor(SECOND);
    assertThat(atA).isNotEmpty().doesNotContainAnyElementsOf(atB);
    assertThat(atA.size() + atB.size()).isEqualTo(NAMES.size());
  }

  /** The others save their cursors all the while, and each save voids the write of the one. */
  @ParameterizedTest
  @EnumSource
  void aBusyFeedsPartsLeaveAMemberWithNoStoreThoughItIsTheSlowestToSave(Cut how) {
    start(how, 4);
    subscribe(a, 1);
    List<Set<String>> others =
        cluster.services.subList(1, 4).stream().map(member -> subscribe(member, 1)).toList();
    every(
        20 * MILLISECOND,
        () -> {
          String name = "busy" + world.random().nextInt(200);
          var unused = Shop.open(b.leasehold()).async().apply(name, Shop.SELL, false);
        });
    cluster.network.delay(
        p -> p.from().equals(a.machine()) && p.body() instanceof Forward,
        40 * MILLISECOND,
        FAULT_NANOS);
    world.runFor(2 * SECOND);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    sellAll();

    world.runFor(4500 * MILLISECOND);
    assertThat(others.stream().flatMap(Set::stream)).containsAll(NAMES);
  }

  @ParameterizedTest
  @EnumSource
  void aSubscriptionThatStandsByTakesOverFromAMemberWithNoStore(Cut how) {
    start(how, 2);
    subscribe(a, Feeds.PARTS);
    Set<String> atB = subscribe(b, 1);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);
    sellAll();

    assertThat(world.runUntil(() -> atB.size() == NAMES.size(), 6 * SECOND)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void aFeedsPartsStayWhileTheStoreIsDownForAll(Cut how) {
    start(how, 2);
    Set<String> atA = subscribe(a, 1);
    Set<String> atB = subscribe(b, 1);
    sellAll();
    world.runFor(2 * SECOND);
    Set<String> before = Set.copyOf(atA);
    atA.clear();
    atB.clear();

    cutFromStore(cluster.memberMachines(), 20 * SECOND);
    world.runFor(30 * SECOND);

    assertThat(atA.size() + atB.size()).as("repeats").isZero();
    sellAll();
    world.runFor(SECOND);
    assertThat(atA).isEqualTo(before);
  }

  @Test
  void aRunnerThatReachesNoOtherMemberIsReplacedForAsLongAsThatLasts() {
    start(Cut.DROPS, 5);
    cluster.services.forEach(service -> TimerRules.open(service.leasehold()));
    setTimer(a, "first", 0);
    List<Service> owners = cluster.services.subList(1, 5);
    for (int i = 0; i < NAMES.size(); i++) {
      Service owner = owners.get(i % owners.size());
      finish(TimerRules.open(owner.leasehold()).async().prefer(NAMES.get(i)));
      setTimer(owner, NAMES.get(i), i < 40 ? 4000 : 20_000);
    }
    world.runFor(2 * SECOND);
    cluster.network.separate(
        List.of(a.machine()), owners.stream().map(Service::machine).toList(), 30 * SECOND);

    world.runFor(18_500 * MILLISECOND);
    assertThat(timersRun()).isEqualTo(NAMES.size());
    assertThat(a.leasehold().problems()).anyMatch(problem -> problem.contains("other members"));
    assertThat(owners).allMatch(owner -> owner.leasehold().problems().isEmpty());
    world.runFor(15 * SECOND);
    assertThat(a.leasehold().problems()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aRunnerThatLacksTheCommandWaitsForNoMemberWithNoStore(Cut how) {
    start(how, 3);
    cluster.services.get(2).crash();
    Service runner = cluster.replace(cluster.services.get(2), true);
    world.runFor(5 * SECOND);
    cluster.services.forEach(service -> TimerRules.open(service.leasehold()));
    long dueNanos = world.now() + 15 * SECOND;
    for (String name : NAMES) {
      setTimer(runner, name, (int) ((dueNanos - world.now()) / MILLISECOND));
      finish(TimerRules.open(a.leasehold()).async().prefer(name));
    }
    world.runFor(dueNanos - world.now() - 5 * SECOND);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    world.runFor(5 * SECOND + Tuning.QUIET_DELEGATE_NANOS - 500 * MILLISECOND);
    assertThat(timersRun()).isEqualTo(NAMES.size());
  }

  @Test
  void aTimerWhoseRunWaitedForItsKeyToLeaveAMemberWithNoStore() {
    start(Cut.DROPS, 2);
    TimerRules.open(b.leasehold());
    setTimer(b, "first", 0);
    world.runFor(5 * SECOND);
    NAMES.forEach(name -> finish(TimerRules.open(a.leasehold()).async().prefer(name)));
    long dueNanos = world.now() + 10 * SECOND;
    NAMES.forEach(name -> setTimer(b, name, (int) ((dueNanos - world.now()) / MILLISECOND)));
    world.runFor(dueNanos - world.now() - 20 * MILLISECOND);
    cutFromStore(List.of(a.machine()), FAULT_NANOS);

    world.runFor(3200 * MILLISECOND);
    assertThat(timersRun()).isEqualTo(NAMES.size());
    world.runFor(3 * SECOND);

    assertThat(timersRun()).isEqualTo(NAMES.size());
    assertThat(b.leasehold().stats().timersFailed()).isZero();
  }

  @Test
  void membersThatHaveDiedAreNoProblemOfTheSurvivor() {
    start(Cut.DROPS, 3);
    Service c = cluster.services.get(2);
    own(b, 0);
    own(c, 1);
    call(a, Kind.PUT, 0);
    call(a, Kind.PUT, 1);
    b.crash();
    c.crash();
    a.call(cluster.request(Kind.PUT, Temper.WILLING, 0), null, unused -> {});
    call(a, Kind.PUT, 1);
    world.runFor(3 * SECOND);

    assertThat(a.leasehold().problems()).isEmpty();
  }

  @Test
  void ofTwoClocksThatAreBehindTheBetterOneRunsTheTimers() {
    start(Cut.DROPS, 2);
    TimerRules.open(a.leasehold());
    NAMES.forEach(name -> setTimer(b, name, 5000));
    world.runFor(2 * SECOND);
    a.machine().jumpWallClock(-3_600_000);
    b.machine().jumpWallClock(-200);

    world.runFor(4 * SECOND);
    assertThat(timersRun()).isEqualTo(NAMES.size());
  }

  private void start(Cut how, int members) {
    cut = how;
    boolean direct = how == Cut.DROPS || how == Cut.STALLS;
    cluster =
        new Cluster(world, Mix.plain(members, 3, MovePolicy.NEVER_MOVE, true), direct ? 0 : 2);
    a = cluster.services.get(0);
    b = cluster.services.get(1);
    assertThat(world.runUntil(() -> cluster.services.stream().allMatch(Service::up), 10 * SECOND))
        .isTrue();
  }

  private void cutFromStore(List<Machine> members, long nanos) {
    List<Machine> store = new ArrayList<>(cluster.servers.storeMachines);
    cluster.servers.gateways.forEach(gateway -> store.add(gateway.machine));
    if (cut == Cut.DROPS || cut == Cut.DROPS_BEFORE_GATEWAYS) {
      cluster.network.separate(members, store, nanos);
    } else {
      cluster.network.delay(
          p -> store.contains(p.from()) && members.contains(p.to()), nanos, nanos);
    }
  }

  private Outcome call(Service through, Kind kind, Integer... keys) {
    return cluster.await(through, cluster.request(kind, Temper.WILLING, keys), null).outcome();
  }

  private void own(Service owner, int... keys) {
    for (int key : keys) {
      call(owner, Kind.PUT, key);
      call(owner, Kind.PREFER, key);
      assertThat(cluster.ownerOf(key)).isSameAs(owner);
    }
    world.runFor(SECOND);
  }

  private void every(long nanos, Runnable action) {
    action.run();
    world.after(nanos, () -> every(nanos, action));
  }

  /** Starts subscriptions, and returns the set to which they add their items' keys. */
  private Set<String> subscribe(Service at, int count) {
    Set<String> got = new HashSet<>();
    for (int i = 0; i < count; i++) {
      Worker worker =
          new Worker(
              Feeds.eventsOf(Shop.SALES.name()),
              "billing",
              ++workers,
              at.feedCalls(step -> world.after(0, step)),
              (missed, entries, done) -> {
                entries.forEach(each -> got.add(each.entry().key().name()));
                world.after(0, () -> done.ended(Recipient.Ending.HANDLED));
              },
              world.random());
      every(Worker.TICK_NANOS, worker::tick);
    }
    world.runFor(10 * SECOND);
    return got;
  }

  private void sellAll() {
    NAMES.stream()
        .map(name -> Shop.open(b.leasehold()).async().apply(name, Shop.SELL, false))
        .toList()
        .forEach(this::finish);
  }

  private void setTimer(Service through, String key, int millis) {
    finish(
        TimerRules.open(through.leasehold())
            .async()
            .apply(key, cluster.timerRules.one, "set:p:n:" + millis));
  }

  private long timersRun() {
    return NAMES.stream().map(TimerRules.open(b.leasehold()).async()::get).toList().stream()
        .filter(value -> finish(value).endsWith("ran:p"))
        .count();
  }

  private <T> T finish(CompletableFuture<T> future) {
    assertThat(world.runUntil(future::isDone, 4 * SECOND)).isTrue();
    return future.join();
  }
}
