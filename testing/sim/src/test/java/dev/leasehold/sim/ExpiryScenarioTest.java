package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.Watch;
import dev.leasehold.internal.lease.ExpiryMessages.OfferToSweep;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Effect;
import dev.leasehold.sim.game.Rules.Temper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ExpiryScenarioTest extends Stage {
  private static final long HOUR_MILLIS = 3_600_000;

  /** Extends key 0, and gives it a time to live. The member sweeps its table from then on. */
  private Answer live(Service through, long millis) {
    return live(through, Kind.COMMAND, millis);
  }

  private Answer live(Service through, Kind kind, long millis) {
    return cluster.await(
        through,
        new Request(
            cluster.nextRequestNumber(),
            kind,
            List.of(0),
            List.of(Effect.EXTEND),
            Temper.WILLING,
            null,
            List.of(millis)),
        null);
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "LAMBDA"})
  void whatFastClocksHaveSeenExpiredStaysSoForEveryClock(Kind kind) {
    live(a, HOUR_MILLIS);
    b.machine().jumpWallClock(2 * HOUR_MILLIS);
    cluster.servers.coordinatorMachines.forEach(each -> each.jumpWallClock(2 * HOUR_MILLIS));
    world.runFor(3 * SECOND);

    assertThat(cluster.await(b, cluster.request(kind, Temper.REFUSING, 0), null).text())
        .isEqualTo("<->");

    b.machine().jumpWallClock(-2 * HOUR_MILLIS);
    assertThat(stored()).isNull();
    assertThat(List.of(a, b, c)).allSatisfy(member -> assertThat(read(member)).isNull());
  }

  @ParameterizedTest
  @CsvSource({"GET,0", "GET,1", "LAMBDA,0", "LAMBDA,1", "COMMAND,0", "COMMAND,1"})
  void aFastClockAtTheOwnerOrTheCallerEndsNoKey(Kind kind, int fast) {
    live(a, HOUR_MILLIS);
    cluster.services.get(fast).machine().jumpWallClock(2 * HOUR_MILLIS);
    world.runFor(SECOND);

    for (Service caller : List.of(a, b)) {
      assertThat(cluster.await(caller, cluster.request(kind, Temper.REFUSING, 0), null).text())
          .isNotEqualTo("<->");
    }

    assertThat(stored()).hasSize(2);
  }

  @Test
  void aProcessThatStartsWithAFastClockEndsNoKeyThatItScansOrWatches() {
    live(a, HOUR_MILLIS);
    c.crash();
    c.machine().jumpWallClock(2 * HOUR_MILLIS);
    Service fast = cluster.replace(c, false);
    assertThat(world.runUntil(fast::up, 5 * SECOND)).isTrue();
    Table<int[]> table = Request.open(fast.leasehold(), 0).table();

    assertThat(finished(table.async().scan("k", null, 10)).join().items()).hasSize(1);
    assertThat(finished(table.watch(Request.key(0).name()).nextAsync()).join()).hasSize(2);
    assertThat(stored()).hasSize(2);
  }

  @Test
  void anOwnersFirstViewWritesWhileTheCoordinatorIsAway() {
    live(b, HOUR_MILLIS);
    world.runFor(2 * SECOND);
    cutOff(a, cluster.servers.coordinatorMachines, 2 * SECOND);
    long startNanos = world.now();

    assertThat(live(a, HOUR_MILLIS).outcome()).isEqualTo(Answer.Outcome.APPLIED);

    assertThat(world.now() - startNanos).isLessThan(SECOND);
  }

  @Test
  void aFastClockEndsNoKeyWhileTheCoordinatorIsAway() {
    live(a, HOUR_MILLIS);
    cutOff(b, cluster.servers.coordinatorMachines, 20 * SECOND);
    b.machine().jumpWallClock(2 * HOUR_MILLIS);
    world.runFor(10 * SECOND);

    assertThat(read(b)).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"PUT", "LAMBDA", "COMMAND"})
  void whatASlowClockWritesLivesItsWholeTimeAndNoLonger(Kind kind) {
    a.machine().jumpWallClock(-HOUR_MILLIS);
    world.runFor(SECOND);
    live(a, kind, 5000);

    world.runFor(4900 * MILLISECOND);
    assertThat(read(b)).isNotNull();
    world.runFor(200 * MILLISECOND);
    assertThat(read(b)).isNull();
  }

  @ParameterizedTest
  @CsvSource({"0,1", "1,1", "2,1", "0,-1", "1,-1", "2,-1"})
  void oneCoordinatorsWrongClockChangesALifeByASecondAtMost(int wrong, int hours) {
    cluster.servers.coordinatorMachines.get(wrong).jumpWallClock(hours * HOUR_MILLIS);
    world.runFor(2 * SECOND);
    live(a, 5000);

    world.runFor(4900 * MILLISECOND);
    assertThat(read(b)).isNotNull();
    world.runFor(1200 * MILLISECOND);
    assertThat(read(b)).isNull();
  }

  /**
   * Kills the lease group's leader. Both survivors take their turn at being the wrong one, so in
   * one case it leads. If they restart too, they have forgotten the dead one's clock.
   */
  private void loseTheLeaderBesideAWrongClock(int survivor, int hours, boolean restart) {
    var leases = cluster.servers.groups.get(0);
    var leader = leases.leader();
    var survivors = leases.replicas().stream().filter(each -> each != leader).toList();
    survivors.get(survivor).machine().jumpWallClock(hours * HOUR_MILLIS);
    b.machine().jumpWallClock(hours * HOUR_MILLIS);
    world.runFor(2 * SECOND);
    leader.crash();
    if (restart) {
      survivors.forEach(each -> each.crash());
      survivors.forEach(each -> each.start());
    }
    world.runFor(5 * SECOND);
  }

  private Service restart(Service member) {
    member.crash();
    Service fresh = cluster.replace(member, false);
    world.runFor(5 * SECOND);
    return fresh;
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void aFastMachineWithACoordinatorAndAMemberEndsNoKey(int survivor, boolean restart) {
    live(a, HOUR_MILLIS);
    loseTheLeaderBesideAWrongClock(survivor, 2, restart);

    assertThat(read(b)).hasSize(2);
    assertThat(read(restart(b))).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void whatASlowMachineWithACoordinatorWritesLivesItsWholeTime(int survivor, boolean restart) {
    var lost = cluster.servers.groups.get(0).leader();
    loseTheLeaderBesideAWrongClock(survivor, -2, restart);
    live(restart(b), Kind.LAMBDA, 10_000);
    lost.start();

    world.runFor(8900 * MILLISECOND);
    assertThat(read(c)).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"0,false", "1,false", "0,true", "1,true"})
  void aNewLeadersFastClockKeepsNoKey(int survivor, boolean restart) {
    loseTheLeaderBesideAWrongClock(survivor, 2, restart);
    live(restart ? a : restart(a), 5000);

    world.runFor(6100 * MILLISECOND);
    assertThat(read(c)).isNull();
  }

  @ParameterizedTest
  @EnumSource(names = {"PUT", "LAMBDA", "COMMAND"})
  void aLifeDoesNotRunWhileItsWriteWaitsForADeadOwner(Kind kind) {
    b.sweep(0);
    world.runFor(SECOND);
    a.crash();
    world.runFor(SECOND);

    assertThat(live(b, kind, 1000).outcome()).isEqualTo(Answer.Outcome.APPLIED);

    world.runFor(900 * MILLISECOND);
    assertThat(read(c)).isNotNull();
  }

  @Test
  void manyTablesAreAllSweptAtABoundedRate() {
    for (int i = 0; i < 500; i++) {
      b.leasehold().table("match-" + i, Codecs.string()).expiringAfter(Duration.ofHours(1));
    }
    b.sweep(0);
    live(a, 15_000);
    a.crash();
    world.runFor(10 * SECOND);
    List<Object> questions = new ArrayList<>();
    cluster.network.watch(
        packet -> {
          if (packet.body() instanceof OfferToSweep) {
            questions.add(packet);
          }
        },
        60 * SECOND);
    assertThat(stored()).isNotNull();

    world.runFor(60 * SECOND);

    assertThat(questions).hasSizeBetween(500, 60 * 50);
    assertThat(stored()).isNull();
  }

  @Test
  void aSweeperWhoseClockIsAheadRemovesNothing() {
    b.sweep(0);
    world.runFor(SECOND);
    live(a, HOUR_MILLIS);
    b.machine().jumpWallClock(2 * HOUR_MILLIS);

    world.runFor(30 * SECOND);

    assertThat(stored()).isNotNull();
  }

  @Test
  void aKeyThatIsWrittenAfterTheSweeperFoundItDueStays() {
    b.sweep(0);
    world.runFor(SECOND);
    live(a, 100);
    List<Object> removals = new ArrayList<>();
    cluster.network.delay(
        packet ->
            packet.body() instanceof Forward forward
                && forward.ask() instanceof Ask.Expire
                && removals.add(forward),
        200 * MILLISECOND,
        30 * SECOND);
    assertThat(world.runUntil(() -> !removals.isEmpty(), 10 * SECOND)).isTrue();
    assertThat(stored()).isNotNull();
    int commits = cluster.servers.durable.commits(0);

    live(a, HOUR_MILLIS);
    world.runFor(10 * SECOND);

    assertThat(cluster.servers.durable.commits(0))
        .as("the write and the removal")
        .isEqualTo(commits + 2);
    assertThat(read(c)).hasSize(1);
  }

  @Test
  void aReadOfADueKeyFailsWhileItsRemovalCannotBeCommitted() {
    live(a, 100);
    cutOff(a, cluster.servers.storeMachines, 10 * SECOND);
    world.runFor(200 * MILLISECOND);

    Answer answer = cluster.await(a, cluster.request(Kind.GET, Temper.WILLING, 0), null);

    assertThat(answer.outcome()).isEqualTo(Answer.Outcome.NOT_APPLIED);
    assertThat(answer.text()).contains("must be removed first");
  }

  @Test
  void aWatchHearsOfTheEndAtOnceWithNoSweeper() {
    live(b, 5000);
    b.crash();
    Watch<int[]> watch = Request.open(c.leasehold(), 0).table().watch(Request.key(0).name());
    assertThat(finished(watch.nextAsync()).join()).isNotNull();
    CompletableFuture<int[]> next = watch.nextAsync();

    assertThat(world.runUntil(next::isDone, 5100 * MILLISECOND)).isTrue();
    assertThat(next.join()).isNull();
  }
}
