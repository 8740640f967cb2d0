package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.log.Group;
import dev.leasehold.sim.log.Replica;
import dev.leasehold.sim.recovery.Recovery;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.Violation;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed's run: a storm of traffic and faults, then a calm in which all must come right. */
public final class Simulation {
  /** After the last fault, a lease must run out and a recall be answered, with time to spare. */
  private static final long RECOVERY_NANOS = 10 * SECOND;

  /** A sweeper may have died, and another takes up to 16 s to get its turn. */
  private static final long SWEEP_NANOS = 40 * SECOND;

  private static final int LATE_RETRIES = 12;

  private final World world;
  private final Mix mix;
  private final Cluster cluster;
  private final Players players;
  private final Watchers watchers;
  private final Operator operator;
  private final BackupTaker backups;

  /** Null in a run that replaces no server. */
  private final @Nullable Replacements replacements;

  /** Null in a run that keeps its first coordinator. */
  private final @Nullable Rebuilds rebuilds;

  /**
   * How a run ended.
   *
   * @param digest of every message and its time
   */
  public record Result(
      long seed, @Nullable Throwable failure, long digest, Map<String, Long> counts) {
    /** Says what failed, and how to see it happen. */
    public String report() {
      if (failure == null) {
        return "seed " + seed + " passed";
      }
      String what =
          failure instanceof Violation
              ? failure.getMessage()
              : "threw: "
                  + failure
                  + " at "
                  + Arrays.stream(failure.getStackTrace()).limit(3).toList();
      return "seed "
          + seed
          + ": "
          + what
          + "\n  to see it: ./leasehold sim --trace "
          + seed
          + " [--key k0]";
    }
  }

  private Simulation(Cluster cluster, boolean replacing, boolean rebuilding) {
    this.world = cluster.world;
    this.mix = cluster.mix;
    this.cluster = cluster;
    this.players = new Players(cluster);
    this.watchers = new Watchers(cluster);
    this.operator = new Operator(cluster);
    this.backups = new BackupTaker(cluster);
    this.replacements = replacing ? new Replacements(cluster, operator) : null;
    this.rebuilds = rebuilding ? new Rebuilds(cluster, players) : null;
  }

  /** Runs one seed. It tells {@code trace}, if there is one, of all that happens. */
  public static Result run(long seed, @Nullable Consumer<String> trace) {
    return run(seed, null, Set.of(), trace);
  }

  /** Runs one seed, in which half of the faults are {@code favourite} if there is one. */
  static Result run(
      long seed,
      Faults.@Nullable Kind favourite,
      Set<Extra> extras,
      @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    Mix mix = Mix.draw(world, favourite, extras);
    boolean feeds = extras.contains(Extra.FEED);
    Trails.writeJson(extras.contains(Extra.INDEXES));
    world.trace(() -> "MIX " + mix);
    int gateways = seed % 6 == 3 ? world.random().nextInt(1, 4) : 0;
    try (Cluster cluster = new Cluster(world, mix, gateways);
        Mirrors mirrors = new Mirrors(cluster)) {
      boolean replacing = seed % 5 == 1 && !mix.gentle();
      boolean rebuilding = seed % 5 == 4 && !mix.gentle() && gateways == 0;
      Simulation simulation = new Simulation(cluster, replacing, rebuilding);

      Consumers consumers = feeds && gateways == 0 ? new Consumers(cluster) : null;
      HistoryKeeper keeper =
          (extras.contains(Extra.HISTORY) || feeds) ? new HistoryKeeper(cluster, consumers) : null;
      boolean hasTimers = extras.contains(Extra.TIMERS) && gateways == 0;
      TimerPlayers timers = new TimerPlayers(cluster);
      if (hasTimers) {
        timers.play();
      }
      Searches searches = new Searches(cluster);
      if (extras.contains(Extra.INDEXES) && gateways == 0) {
        searches.play();
      }
      if (extras.contains(Extra.MIRRORS) && gateways == 0) {
        mirrors.play();
      }
      if (extras.contains(Extra.SAVES)) {
        simulation.players.keepSaving();
      }
      simulation.storm(seed % 3 == 2, extras.contains(Extra.STOP) && !mix.gentle());
      timers.stop();
      searches.stop();
      simulation.recover();
      mirrors.check();
      if (consumers != null) {
        consumers.stop();
      }
      simulation.retryLongAfterwards();
      simulation.awaitSweeps();
      if (hasTimers) {
        timers.awaitDue();
      } else if (consumers == null) {
        simulation.fallIdle();
      }
      simulation.readEverythingAfresh();
      searches.check(cluster.services.get(0));
      if (keeper != null) {
        keeper.check(cluster.services.get(0));
      }
      cluster.history.check(mix.keys());
      if (hasTimers) {
        timers.check(cluster.services.get(0));
      }
      cluster.count("expiries", cluster.servers.ownership.expiries());
      cluster.count("simulated seconds", world.now() / SECOND);
      cluster.count("events", world.eventCount());
      return new Result(seed, null, world.digest(), cluster.counts);
    } catch (RuntimeException | Violation | AssertionError | StackOverflowError e) {
      return new Result(seed, e, world.digest(), Map.of());
    } finally {
      Trails.writeJson(false);
    }
  }

  /** Runs one seed of the simulation of lost disks. */
  static Result runRecovery(long seed, @Nullable Consumer<String> trace) {
    World world = new World(seed, trace);
    try {
      Map<String, Long> counts = Recovery.run(world);
      return new Result(seed, null, world.digest(), counts);
    } catch (RuntimeException | Violation e) {
      return new Result(seed, e, world.digest(), Map.of());
    }
  }

  /** Faults strike in the midst of traffic, and more traffic meets them as they end. */
  private void storm(boolean reshaping, boolean stopping) {
    // A new shard has nothing to check its first leader's wall clock against.
    world.runFor(SECOND / 2);
    cluster.network.setWeather(mix.weather());
    Faults faults = new Faults(cluster, players, backups);
    if (reshaping) {
      operator.keepChanging();
    }
    for (int round = world.random().nextInt(3, 12); round > 0; round--) {
      int key = world.random().nextInt(mix.keys());
      players.crowd(key);
      if (world.chance(0.1)) {
        watchers.watch(key);
      }
      if (replacements != null) {
        world.after(world.between(MILLISECOND, SECOND), replacements::replaceSome);
      }
      for (int i = mix.faults().isEmpty() ? 0 : world.random().nextInt(3); i > 0; i--) {
        world.runFor(world.between(MILLISECOND / 10, 100 * MILLISECOND));
        long nanos = faults.strike(world.pick(mix.faults()), key);
        world.after(world.between(MILLISECOND, nanos), () -> players.crowd(key));
        world.after(nanos - world.between(1, 10 * MILLISECOND), () -> players.crowd(key));
        if (nanos > Timing.LEASE_NANOS) {
          world.after(
              Timing.LEASE_NANOS - world.random().nextLong(600 * MILLISECOND),
              () -> players.crowd(key));
        }
      }
      if (stopping && world.chance(0.3)) {
        faults.stopAll();
      }
      if (rebuilds != null && world.chance(0.3)) {
        rebuilds.rebuild(key);
      }
      world.runFor(world.between(10 * MILLISECOND, 4 * SECOND));
    }
    world.runFor(Math.max(0, faults.overNanos() - world.now()) + SECOND);
  }

  private void recover() {
    world.trace(() -> "CALM from now on");
    players.stop();
    operator.stop();
    cluster.network.setWeather(Network.Weather.CALM);
    cluster.memberMachines().forEach(machine -> machine.stallInClock(0, 0));
    cluster.services.forEach(Service::stopThrowing);
    if (rebuilds != null && rebuilds.hasRebuilt()) {
      world.runFor(RECOVERY_NANOS);
      rebuilds.rebuildIfSuperseded();
      world.runFor(RECOVERY_NANOS);
    }
    boolean over =
        world.runUntil(
            () -> players.idle() && cluster.services.stream().allMatch(Service::steady),
            30 * SECOND);
    world.require(
        over, "recovery", () -> "calls are waiting, or a member is not back: " + cluster.services);
    world.require(
        !mix.gentle() || cluster.servers.ownership.expiries() == 0,
        "availability",
        () -> "a member expired with no fault");
    operator.followUnconfirmedAdditions();
    world.require(
        world.runUntil(operator::idle, 60 * SECOND),
        "recovery",
        () -> "a change of shape does not end");
    if (replacements != null) {
      replacements.replaceTheRest();
    }
    awaitSweeps();
    watchers.finish(RECOVERY_NANOS);
    long deadlineNanos = world.now() + RECOVERY_NANOS;
    for (int key = 0; key < mix.keys(); key++) {
      for (Service service : cluster.services) {
        for (Kind kind : List.of(Kind.GET, Kind.COMMAND)) {
          insist(service, kind, key, deadlineNanos);
        }
      }
    }
    if (mix.faults().contains(Faults.Kind.BACKUP)) {
      // A backup rightly fails if the file lists a shard that the cluster does not have.
      world.require(
          backups.take(operator.acceptedShards(), () -> {}),
          "recovery",
          () -> "no backup can be taken");
    }
  }

  /** Each key whose time is up, or nearly, leaves the store with nobody calling for it. */
  private void awaitSweeps() {
    if (!mix.expiring()) {
      return;
    }
    // Old builds make a view only when they write through it.
    IntStream.range(0, mix.keys()).forEach(cluster.services.get(0)::sweep);
    long byMillis =
        cluster.services.get(0).machine().peekWallMillis() + 2 * Players.LONGEST_LIFE_MILLIS;
    LongSupplier left =
        () ->
            IntStream.range(0, mix.keys())
                .filter(key -> cluster.servers.durable.expiresMillis(key) <= byMillis)
                .count();
    cluster.count("keys left to sweeps", left.getAsLong());
    world.require(
        world.runUntil(() -> left.getAsLong() == 0, SWEEP_NANOS),
        "expiry",
        () -> "an expired key is still in the store");
  }

  /** Makes new requests until one is answered. */
  private Answer insist(Service service, Kind kind, int key, long deadlineNanos) {
    while (true) {
      Request request = cluster.request(kind, Temper.WILLING, key);
      Answer answer = cluster.await(service, request, null);
      if (answer.settled()) {
        return answer;
      }
      world.require(
          world.now() < deadlineNanos,
          "recovery",
          () -> request + " at " + service + " still ends in " + answer);
      world.runFor(100 * MILLISECOND);
    }
  }

  /** Within the stated times a retry must settle; after them it may only not run twice. */
  private void retryLongAfterwards() {
    boolean remembered =
        mix.retention().equals(Mix.DAY) && !mix.faults().contains(Faults.Kind.BREAK_WALL_CLOCK);
    if (world.chance(0.2)) {
      long millis =
          world
              .pick(List.of(Duration.ofMinutes(1), Duration.ofMinutes(11), Duration.ofHours(25)))
              .toMillis();
      cluster.machines().forEach(machine -> machine.jumpWallClock(millis));
      remembered &= millis < Mix.DAY.toMillis();
      world.runFor(SECOND);
      for (int key = 0; key < mix.keys(); key++) {
        cluster.await(
            world.pick(cluster.services), cluster.request(Kind.COMMAND, Temper.WILLING, key), null);
      }
    }
    List<Map.Entry<Request, RequestId>> writes = List.copyOf(players.ids().entrySet());
    for (int i = Math.min(LATE_RETRIES, writes.size()); i > 0; i--) {
      Map.Entry<Request, RequestId> write = world.pick(writes);
      long deadlineNanos = world.now() + RECOVERY_NANOS;
      while (!cluster
              .await(world.pick(cluster.services), write.getKey(), write.getValue())
              .settled()
          && remembered) {
        world.require(world.now() < deadlineNanos, "receipts", () -> "no retry settles " + write);
        world.runFor(100 * MILLISECOND);
      }
    }
  }

  /** Once all keys are given up, nothing is held, and nothing but leases is talked about. */
  private void fallIdle() {

    List<String> leaks = List.of();
    for (int seconds = 0; seconds == 0 || (seconds < 20 && !leaks.isEmpty()); seconds++) {
      // A late message may have brought a key back.
      for (Service service : cluster.services) {
        for (int key = 0; key < mix.keys(); key++) {
          cluster.await(service, cluster.request(Kind.RELEASE, Temper.WILLING, key), null);
        }
      }
      world.runFor(100 * MILLISECOND);
      leaks = Leaks.watch(cluster);
    }
    world.require(leaks.isEmpty(), "leaks", leaks::toString);
  }

  /** What was acknowledged survives the loss of every process at once. */
  private void readEverythingAfresh() {
    List<Service> old = List.copyOf(cluster.services);
    old.forEach(Service::crash);
    for (Group<?> group : cluster.servers.groups) {
      group.replicas().forEach(Replica::crash);
      group.replicas().forEach(Replica::start);
    }
    for (Gateway gateway : cluster.servers.gateways) {
      gateway.crash();
      gateway.start(Gateway.AMPLE_BYTES);
    }
    Service fresh = cluster.replace(old.get(0), false);
    world.require(
        world.runUntil(fresh::up, RECOVERY_NANOS),
        "recovery",
        () -> "nobody could join after a full restart");
    for (int key = 0; key < mix.keys(); key++) {
      Answer answer = insist(fresh, Kind.GET, key, world.now() + RECOVERY_NANOS);
      String stored = "<" + Trails.print(cluster.servers.durable.trail(key)) + ">";
      world.require(
          answer.text().equals(stored),
          "P1",
          () -> "after a full restart, " + stored + " reads as " + answer);
    }
  }
}
