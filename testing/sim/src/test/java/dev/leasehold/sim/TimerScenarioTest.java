package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.sim.game.TimerRules;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerScenarioTest extends Stage {
  private static final List<String> MANY_KEYS =
      IntStream.range(0, 40).mapToObj(i -> "many" + i).toList();

  private final TimerRules rules = cluster.timerRules;

  TimerScenarioTest() {
    cluster.services.forEach(service -> TimerRules.open(service.leasehold()));
  }

  @Test
  void aDeadOwnersTimersRunWithinFourSeconds() {
    MANY_KEYS.forEach(key -> finished(table(a).prefer(key)).join());
    setMany(a, 2100);
    world.runFor(2 * SECOND);

    a.crash();
    world.runFor(4 * SECOND);

    assertThat(runsCommitted()).isEqualTo(MANY_KEYS.size());
  }

  @Test
  void whatIsSentNeverShowsBeforeItsSendersWrite() {
    finished(table(a).prefer("c0")).join();
    finished(table(b).prefer("c1")).join();
    finished(table(a).apply("c0", rules.one, "send:p:c1")).join();
    world.runFor(3 * SECOND);

    for (int i = 0; i < 20; i++) {
      String id = "p" + i;
      holdBackVerdicts(200 * MILLISECOND);
      var unused = table(a).apply("c0", rules.one, "send:" + id + ":c1");
      while (!finished(table(b).get("c1")).join().endsWith("ran:" + id)) {
        world.runFor(MILLISECOND);
      }

      assertThat(finished(table(a).get("c0")).join()).endsWith("send:" + id + ":c1");
      world.runFor((300 + 7 * i) * MILLISECOND);
    }
  }

  @Test
  void anErasedKeysTimerNeverGoesBeforeItsValue() {
    finished(table(a).prefer("c0")).join();
    for (int i = 0; i < 20; i++) {
      finished(table(a).apply("c0", rules.one, "set:p:n:3600000")).join();
      world.runFor((300 + 7 * i) * MILLISECOND);
      holdBackVerdicts(200 * MILLISECOND);
      var erased = table(a).erase("c0");
      while (hasTimers("c0")) {
        world.runFor(MILLISECOND);
      }

      assertThat(finished(table(a).get("c0")).join()).isNull();
      finished(erased).join();
    }
  }

  private boolean hasTimers(String name) {
    TimerQuery query = new TimerQuery.OfKey(new Key(TimerRules.TABLE, name), null, 1);
    CompletableFuture<TimerQuery.Page> page = new CompletableFuture<>();
    b.withStore(store -> store.readTimers(query, page::complete));
    return !finished(page).join().timers().isEmpty();
  }

  @Test
  void aRunnerThatHasLostTheStoreIsReplaced() {
    setMany(a, 2100);
    world.runFor(2 * SECOND);

    cutOff(c, cluster.servers.storeMachines, 60 * SECOND);
    world.runFor(5 * SECOND);

    assertThat(runsCommitted()).isEqualTo(MANY_KEYS.size());
  }

  @Test
  void oneWrongClockMakesNoTimerEarlyOrLate() {
    setMany(a, 8000);
    world.runFor(2 * SECOND);

    b.machine().jumpWallClock(3_600_000);
    c.machine().jumpWallClock(-3_600_000);

    world.runFor(5 * SECOND);
    assertThat(runsCommitted()).isZero();
    world.runFor(1500 * MILLISECOND);
    assertThat(runsCommitted()).isEqualTo(MANY_KEYS.size());
  }

  /** The owner hears nothing of what a borrower does to timers, so only the store can tell. */
  @Test
  void aRunThatArrivesAfterABorrowerHasCancelledItsTimerChangesNothing() {
    MANY_KEYS.forEach(key -> finished(table(a).prefer(key)).join());
    setMany(a, 2000);
    world.runFor(1500 * MILLISECOND);
    List<String> heldUp = new ArrayList<>();
    cluster.network.delay(
        packet ->
            packet.body() instanceof PeerMessage.Forward forward
                && forward.ask() instanceof Ask.Run run
                && run.stamp().timer() != null
                && heldUp.add(forward.key().name()),
        200 * MILLISECOND,
        SECOND);
    assertThat(world.runUntil(() -> !heldUp.isEmpty(), SECOND)).isTrue();
    String key = heldUp.get(0);

    Transfer<String, String, String, Void> unregistered =
        new Transfer<>("other", 1, Codecs.string(), Codecs.none(), rules.two.body());
    Table<String> atB = TimerRules.open(b.leasehold());
    finished(
            b.leasehold()
                .transactAsync(unregistered, atB.key(key), atB.key("c0"), "cancel:x:n cancel:y:n"))
        .join();
    long claims = a.leasehold().stats().claims();
    world.runFor(5 * SECOND);

    assertThat(finished(table(b).get(key)).join()).endsWith("cancel:x:n").doesNotContain("ran");
    assertThat(a.leasehold().stats().claims() - claims).isBetween(1L, (long) MANY_KEYS.size());
    assertThat(runsCommitted()).isEqualTo(MANY_KEYS.size() - 1);
  }

  @Test
  void aTimerThatSendsToADownShardLetsItsKeysWritesAndTimersGoOn() {
    String id = TimerRules.SENDS_ON;
    String receiver = TimerRules.KEYS.get(id.hashCode() % TimerRules.KEYS.size());
    int down = new Key(TimerRules.TABLE, receiver).slot(2);
    String sender =
        MANY_KEYS.stream()
            .filter(key -> new Key(TimerRules.TABLE, key).slot(2) != down)
            .findFirst()
            .orElseThrow();
    finished(table(a).prefer(sender)).join();
    finished(table(a).apply(sender, rules.one, "set:" + id + ":pay:1000")).join();
    List<Machine> store = cluster.servers.storeMachines;
    List<Machine> dead = store.subList(down * store.size() / 2, (down + 1) * store.size() / 2);
    List<Machine> rest = new ArrayList<>(cluster.machines());
    rest.removeAll(dead);
    cluster.network.separate(dead, rest, 40 * SECOND);
    world.runFor(1500 * MILLISECOND);
    CompletableFuture<Void> write = table(b).apply(sender, rules.one, "cancel:x:none");
    world.runFor(500 * MILLISECOND);
    assertThat(write).isCompleted();
    world.runFor(2 * SECOND);

    for (int i = 0; i < 60; i++) {
      var unused = table(b).apply(sender, rules.one, "set:p" + i + ":local:0");
      world.runFor(500 * MILLISECOND);
      assertThat(runsCommitted()).isEqualTo(i + 1);
    }

    world.runFor(60 * SECOND);
    assertThat(finished(table(b).get(receiver)).join()).isEqualTo("ran:p" + id);
  }

  @Test
  void membersWithNoCommandsShowHowOverdueTimersAreAndPostponeNone() {
    setMany(a, 2000);
    for (Service service : List.of(a, b, c)) {
      service.crash();
      cluster.replace(service, true);
    }
    Service watcher = cluster.services.get(0);
    world.runFor(32 * SECOND);
    assertThat(watcher.leasehold().stats().timersLateMillis()).isBetween(24_000L, 31_000L);

    cluster.services.get(1).crash();
    TimerRules.open(cluster.replace(cluster.services.get(1), false).leasehold());
    assertThat(world.runUntil(() -> runsCommitted() == MANY_KEYS.size(), 4 * SECOND)).isTrue();
    world.runFor(6 * SECOND);
    assertThat(watcher.leasehold().stats().timersLateMillis()).isZero();
  }

  private void setMany(Service through, int millis) {
    List<CompletableFuture<Void>> calls =
        MANY_KEYS.stream()
            .map(key -> table(through).apply(key, rules.one, "set:p:n:" + millis))
            .toList();
    calls.forEach(call -> finished(call).join());
  }

  private long runsCommitted() {
    return cluster.servers.durable.decisions().stream()
        .flatMap(commit -> commit.writes().stream())
        .map(Commit.Write::timers)
        .filter(timers -> timers != null && !timers.required().isEmpty() && timers.put().isEmpty())
        .count();
  }

  private static AsyncTable<String> table(Service service) {
    return TimerRules.open(service.leasehold()).async();
  }
}
