package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.fault.Faults;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Costs;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Phase;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.Sampler;
import dev.leasehold.lab.process.Threads;
import dev.leasehold.lab.process.Usage;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Offers load to a fleet that has its keys, and measures what comes of it. */
final class Driver {
  private static final long SHARES_PER_SECOND = 4;

  private final Fleet fleet;
  private final Processes processes;
  private final @Nullable Cluster cluster;
  private final Owners owners;
  private final Consumer<String> say;
  private int reportSeconds = 5;
  private @Nullable Integer rampSeconds;

  Driver(
      Fleet fleet,
      Processes processes,
      @Nullable Cluster cluster,
      Owners owners,
      Consumer<String> say) {
    this.fleet = fleet;
    this.processes = processes;
    this.cluster = cluster;
    this.owners = owners;
    this.say = say;
  }

  void rampFor(int seconds) {
    rampSeconds = seconds;
  }

  void reportEvery(int seconds) {
    reportSeconds = seconds;
  }

  /**
   * Starts this host's members, and loads its share of the keys.
   *
   * @param placed whether each member loads its own and keeps them. If not, none is held.
   */
  static Fleet startFleet(
      World world, Host host, Launcher launcher, boolean placed, Consumer<String> say)
      throws IOException {
    if (!placed) {
      check(launcher.load(), say);
    }
    Fleet fleet = new Fleet(world, host, launcher);
    say.accept("started the members");
    if (placed) {
      check(fleet.load(), say);
    }
    return fleet;
  }

  private static void check(Visit loaded, Consumer<String> say) throws IOException {
    if (loaded.unserved() > 0) {
      throw new IOException(loaded.unserved() + " keys could not be loaded; see the members' logs");
    }
    say.accept("loaded %,d keys".formatted(loaded.keys()));
  }

  /** Offers a rate for a warm-up and then for that many seconds, or until the faults are over. */
  Span offer(double rate, int warmUpSeconds, int seconds, FaultOptions options)
      throws IOException, InterruptedException, ExecutionException {
    Faults faults = new Faults(options, fleet, cluster, owners, say);
    fleet.prepare((rate + fleet.world().quietRate()) * (warmUpSeconds + seconds));
    int start = Math.max(0, fleet.second() + 2);
    int from = start + warmUpSeconds;
    // The rate climbs at first, or code that is not yet compiled would start a backlog.
    int climb = rampSeconds != null ? rampSeconds : warmUpSeconds * 2 / 3;
    for (int i = 0; i <= climb; i++) {
      fleet.offer(start + i, rate * (i + 1) / (climb + 1));
    }
    if (!options.any()) {
      // On a full machine this thread can fall minutes behind, and the load must end without it.
      fleet.offer(from + seconds, 0);
    }
    int steadyUntil = faults.firstSecond(from, from + seconds);
    fleet.tally().watchSteady(from, steadyUntil);
    watch(start, from, " (warming up)");
    fleet.sleepUntil(from);
    Map<String, Double> cpuBefore = Usage.cpuSeconds(processes);
    long hottestBefore = owners.claims(World.HOTTEST_KEY);
    Sampler sampler = new Sampler(() -> Threads.ownersIn(processes));
    if (options.any()) {
      sampler.keepLooking();
    }
    // With no warm-up, nothing has been counted that is not the span's.
    if (warmUpSeconds > 0) {
      fleet.collect();
      fleet.tally().takeCounters();
    }

    int until = from + seconds;
    Future<List<Span.Episode>> harm = options.any() ? start(faults, from, until) : null;
    watch(from, until - 1, "");
    // The stop is announced a second ahead, so that every member's load ends on the same tick.
    while (harm != null && !harm.isDone()) {
      until++;
      watch(until - 2, until - 1, "");
    }
    List<Span.Episode> episodes = harm == null ? List.of() : harm.get();
    if (harm != null) {
      fleet.offer(until, 0);
    }
    fleet.sleepUntil(until);
    Map<String, Double> cpu = Usage.cpuSeconds(processes);
    Activity activity = sampler.finish(fleet.host().count() == 1 ? "this one" : "members");
    cpuBefore.forEach((kind, before) -> cpu.merge(kind, -before, Double::sum));
    long hottest = owners.claims(World.HOTTEST_KEY) - hottestBefore;

    if (!fleet.drain()) {
      fleet.tally().missedBar("Some calls were never answered, long after their deadline.");
    }
    fleet.collect();
    Map<String, Long> counters = fleet.tally().takeCounters();
    counters.put(Span.HOTTEST_KEY_CLAIMS, hottest);
    counters.put(Span.RAMP_ERRORS, fleet.tally().failed(start, start + climb));
    counters.put(Span.WARM_UP_ERRORS, fleet.tally().failed(start, from));
    return new Span(
        rate,
        until - from,
        fleet.tally().latencies(from, until),
        counters,
        new Costs(cpu, Usage.memoryMib(processes), List.of(activity)),
        new Phase(unixSeconds(from), unixSeconds(steadyUntil), fleet.tally().steadyShares()),
        episodes);
  }

  private double unixSeconds(int second) {
    return fleet.instantOf(second).toEpochMilli() / 1000.0;
  }

  private Future<List<Span.Episode>> start(Faults faults, int from, int until) {
    FutureTask<List<Span.Episode>> task = new FutureTask<>(() -> faults.inflict(from, until));
    Thread thread = new Thread(task, "faults");
    thread.setDaemon(true);
    thread.start();
    return task;
  }

  /** Waits from one second to another, and gathers and prints the members' reports meanwhile. */
  private void watch(int from, int until, String remark) throws IOException, InterruptedException {
    for (int second = from + 1; second <= until; second++) {
      boolean inShares = fleet.isCrowded();
      for (int part = 0; inShares && part < SHARES_PER_SECOND; part++) {
        // Faults begin on whole seconds, and would have to wait for a report.
        fleet.sleepUntil(second - 1 + (part + 0.5) / SHARES_PER_SECOND);
        fleet.collectShare(
            (second - 1) % reportSeconds * SHARES_PER_SECOND + part,
            reportSeconds * SHARES_PER_SECOND);
      }
      fleet.sleepUntil(second);
      if (cluster != null) {
        cluster.checkRunning();
      }
      if (second % reportSeconds == 0) {
        if (!inShares) {
          fleet.collect();
        }
        say.accept(fleet.tally().takeProgress() + remark);
      }
    }
  }
}
