package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codecs;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Table;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.sim.check.TimerLogs;
import dev.leasehold.sim.game.TimerRules;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Plays the game of {@link TimerRules} beside the other, and checks it. */
final class TimerPlayers {
  private static final long PATIENCE_NANOS = 20 * SECOND;

  /** A timer that has failed throughout the storm waits about as long again. */
  private static final long LONGEST_BACK_OFF_NANOS = 90 * SECOND;

  /** A renewal's round trip, and the drift of a clock that has not been corrected for a while. */
  private static final long MOST_DOUBT_MILLIS = 2000;

  private static final List<String> KINDS =
      List.of(
          TimerRules.PLAIN,
          TimerRules.PLAIN,
          TimerRules.REFUSES,
          TimerRules.THROWS_AT_FIRST,
          TimerRules.SENDS_ON,
          TimerRules.REPEATS);

  private static final List<Integer> DELAYS_MILLIS = List.of(-1000, 0, 20, 200, 3000, 3_600_000);

  private final Cluster cluster;
  private final World world;
  private final TimerRules rules;
  private final List<String> applied = new ArrayList<>();
  private final List<String> notApplied = new ArrayList<>();
  private int lastId;
  private boolean stopped;

  TimerPlayers(Cluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
    rules = cluster.timerRules;
    rules.onRun(this::requireDue);
  }

  /** Makes calls in bursts, so that they race with the runs of each other's timers. */
  void play() {
    if (!stopped) {
      for (int calls = world.random().nextInt(1, 8); calls > 0; calls--) {
        world.after(world.random().nextLong(120 * MILLISECOND), this::callSomething);
      }
      world.after(world.between(100 * MILLISECOND, 2 * SECOND), this::play);
    }
  }

  void stop() {
    stopped = true;
  }

  private void callSomething() {
    Service service = world.pick(cluster.services);
    String key = world.pick(TimerRules.KEYS);
    String other = world.pick(TimerRules.KEYS);
    if (!service.up() || service.machine().paused() || world.stalling()) {
      return;
    } else if (key.equals(other) || world.chance(0.7)) {
      call(service, key, newWord());
    } else {
      Table<String> table = TimerRules.open(service.leasehold());
      String words = newWord() + " " + newWord();
      note(
          words,
          service.leasehold().transactAsync(rules.two, table.key(key), table.key(other), words));
    }
  }

  /** Starts a call that does what a word says. */
  void call(Service service, String key, String word) {
    note(word, TimerRules.open(service.leasehold()).async().apply(key, rules.one, word));
  }

  private void note(String words, CompletableFuture<Void> call) {
    var unused =
        call.whenComplete(
            (none, failure) -> {
              world.trace(() -> "TIMERS " + words + " ends in " + failure);
              if (!(failure instanceof OutcomeUnknownException)) {
                boolean landed = failure == null || failure instanceof AlreadyAppliedException;
                Collections.addAll(landed ? applied : notApplied, words.split(" ", -1));
              }
            });
  }

  private String newWord() {
    String id = world.pick(KINDS) + ++lastId;
    String name = "n" + world.random().nextInt(2);
    if (world.chance(0.3)) {
      return "send:" + id + ":" + world.pick(TimerRules.KEYS);
    }
    return world.chance(0.2)
        ? "cancel:" + id + ":" + name
        : "set:" + id + ":" + name + ":" + world.pick(DELAYS_MILLIS);
  }

  private void requireDue(long millis) {
    long members = highestMillis(cluster.memberMachines());
    long coordinators =
        Math.max(
            highestMillis(cluster.servers.coordinatorMachines),
            cluster.servers.highestReplacedMillis);
    world.require(
        millis <= members && millis <= coordinators + MOST_DOUBT_MILLIS,
        "timers",
        () ->
            "a timer for %d runs while the clocks are at %d and %d"
                .formatted(millis, members, coordinators));
  }

  private static long highestMillis(List<Machine> machines) {
    return machines.stream().mapToLong(Machine::highestWallMillis).max().orElseThrow();
  }

  /** In the calm, each timer that is due by every clock is tried, with nobody calling for it. */
  void awaitDue() {
    long nowMillis =
        cluster.machines().stream().mapToLong(Machine::peekWallMillis).min().orElseThrow();
    if (cluster.services.stream().anyMatch(Service::hasProcedures)) {
      awaitNone(cluster.services.get(0), nowMillis, PATIENCE_NANOS);
    }
  }

  /** Moves every clock past the last timer, lets all run, and checks what they have done. */
  void check(Service reader) {
    Table<String> table = TimerRules.open(reader.leasehold());
    long lastMillis =
        toRun(reader, Long.MAX_VALUE).stream()
            .mapToLong(Timer::dueMillis)
            .reduce(highestMillis(cluster.machines()), Math::max);
    cluster.machines().forEach(each -> each.jumpWallClock(lastMillis - each.peekWallMillis()));
    // No listing is a snapshot, so one may miss a command that is on its way to another shard.
    awaitNone(reader, Long.MAX_VALUE, LONGEST_BACK_OFF_NANOS);
    awaitNone(reader, Long.MAX_VALUE, PATIENCE_NANOS);
    TimerLogs logs = new TimerLogs(world);
    for (String key : TimerRules.KEYS) {
      logs.read(key, logOf(table, key));
    }
    for (Timer kept : stored(reader, Long.MAX_VALUE)) {
      String argument = TimerBody.of(kept.body()).argument().decode(Codecs.string());
      logs.kept(String.valueOf(argument).split(" ", -1)[0], kept.key().name());
    }
    logs.finish(applied, notApplied);
    cluster.count("timers run", logs.runs());
  }

  private @Nullable String logOf(Table<String> table, String key) {
    long deadlineNanos = world.now() + PATIENCE_NANOS;
    while (world.now() < deadlineNanos) {
      CompletableFuture<@Nullable String> read = table.async().get(key);
      if (world.runUntil(read::isDone, PATIENCE_NANOS) && !read.isCompletedExceptionally()) {
        return read.getNow(null);
      }
      world.runFor(100 * MILLISECOND);
    }
    throw world.fail("recovery", key + " cannot be read");
  }

  private void awaitNone(Service reader, long untilMillis, long patienceNanos) {
    long deadlineNanos = world.now() + patienceNanos;
    for (List<Timer> left = toRun(reader, untilMillis);
        !left.isEmpty();
        left = toRun(reader, untilMillis)) {
      Timer first = left.get(0);
      world.require(
          world.now() < deadlineNanos,
          "timers",
          () -> first + " does not run: " + TimerBody.of(first.body()));
      world.runFor(200 * MILLISECOND);
    }
  }

  private List<Timer> toRun(Service reader, long untilMillis) {
    return stored(reader, untilMillis).stream()
        .filter(timer -> timer.dueMillis() != TimerBody.NEVER_MILLIS)
        .toList();
  }

  @SuppressWarnings("NullAway") // It misses that a record of another module takes a null array.
  private List<Timer> stored(Service reader, long untilMillis) {
    List<Timer> timers = new ArrayList<>();
    for (boolean failing : new boolean[] {false, true}) {
      byte[] after = null;
      do {
        TimerQuery query = new TimerQuery.Due(failing, 0, RangeMap.SPACE, untilMillis, after, 7);
        List<TimerQuery.Page> pages = new ArrayList<>();
        reader.withStore(store -> store.readTimers(query, pages::add));
        world.require(
            world.runUntil(() -> !pages.isEmpty(), PATIENCE_NANOS),
            "recovery",
            () -> "no answer to " + query);
        timers.addAll(pages.get(0).timers());
        after = pages.get(0).next();
      } while (after != null);
    }
    return timers;
  }
}
