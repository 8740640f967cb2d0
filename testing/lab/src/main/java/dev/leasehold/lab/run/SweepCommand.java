package dev.leasehold.lab.run;

import dev.leasehold.lab.fault.FaultOptions;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.measure.Figures;
import java.io.IOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lab sweep}. */
@CommandLine.Command(
    name = "sweep",
    description =
        "Finds the sustained rates: steps from --rate on one cluster, and confirms each for --seconds.")
public final class SweepCommand implements Callable<Integer> {
  private static final int MAX_STEPS = 24;
  private static final int MAX_CONFIRMATIONS = 5;
  private static final double STEP_DOWN = 0.88;
  private static final int SETTLE_SECONDS = 2;
  private static final int REPORT_SECONDS = 5;

  /** Latency limits at p99, in milliseconds. */
  enum Limits {
    TIGHT(2, 10),
    LOOSE(25, 25);

    private final double read;
    private final double write;

    Limits(double read, double write) {
      this.read = read;
      this.write = write;
    }

    boolean heldBy(Figures figures) {
      return figures.number("read_p99_ms") <= read && figures.number("write_p99_ms") <= write;
    }

    boolean heldAtTheEndOf(Figures figures) {
      return figures.lastSecond("read_p99_ms") <= read
          && figures.lastSecond("write_p99_ms") <= write;
    }

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  @Mixin LocalOptions options = new LocalOptions();
  @Mixin FaultOptions faults = new FaultOptions();

  @Option(
      names = "--limits",
      split = ",",
      paramLabel = "NAME",
      description = "tight (2 and 10 ms), loose (25 ms), or both, which is the default.")
  List<Limits> limits = List.of(Limits.values());

  @Option(
      names = "--step-seconds",
      paramLabel = "N",
      description = "The time measured at each step. Default: 5.")
  int stepSeconds = 5;

  @Option(
      names = "--rates",
      split = ",",
      paramLabel = "N",
      description = "Instead of searching, warm up at --rate and run each of these for --seconds.")
  List<Long> rates = List.of();

  private final Progress say = new Progress();
  private final NavigableMap<Long, Figures> steps = new TreeMap<>();
  private final NavigableMap<Long, Figures> confirmations = new TreeMap<>();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    LoadOptions load = options.load;
    if (load.cold && load.warmUpSeconds < 1) {
      throw new IllegalArgumentException("In a sweep, --cold measures the --warm-up, which is 0");
    }
    if (stepSeconds < 1) {
      throw new IllegalArgumentException("--step-seconds must be at least 1");
    }
    if (rates.stream().anyMatch(rate -> rate < 1)) {
      throw new IllegalArgumentException("Each of --rates must be at least 1");
    }
    faults.check(load.members, Host.ONLY, true);
    options.checkBackend(faults);
    Map<Limits, Optional<Figures>> sustained = new TreeMap<>();
    Map<String, Object> fields = new LinkedHashMap<>();
    Findings findings;
    try (LocalRun run = new LocalRun(options, false, expectedOperations(), say)) {
      Driver driver = run.start();
      // Reports bring repeated writes, and the first of both make members recompile hot code. So
      // the warm-up has them, though the steps do not.
      if (load.cold) {
        Figures cold =
            new Figures(driver.offer(load.rate, 0, load.warmUpSeconds, FaultOptions.of()));
        say.accept("from cold:\n" + cold.summary());
        fields.put("cold", cold.fields());
      } else {
        driver.offer(load.rate, load.warmUpSeconds, 1, FaultOptions.of());
      }
      driver.reportEvery(Integer.MAX_VALUE);
      if (rates.isEmpty()) {
        step(driver, Collections.min(limits), load.rate);
      }
      for (long rate : rates) {
        steps.put(rate, measure(driver, confirmations, rate, load.seconds));
      }
      for (Limits each : new TreeSet<>(limits)) {
        if (rates.isEmpty()) {
          confirm(driver, each, search(driver, each));
        }
        sustained.put(
            each, confirmations.descendingMap().values().stream().filter(each::heldBy).findFirst());
      }
      if (faults.any()) {
        driver.reportEvery(REPORT_SECONDS);
        Figures harmed = new Figures(driver.offer(load.rate, SETTLE_SECONDS, load.seconds, faults));
        say.accept("with faults:\n" + harmed.summary());
        fields.put("faults", harmed.fields());
      }
      findings = run.check();
    }

    System.out.println("\n" + findings.report());
    sustained.forEach(
        (each, figures) -> {
          System.out.printf(
              "%s %s %s: %s%n",
              load.workload,
              options.backend,
              each,
              figures.map(Figures::line).orElse("not held at any rate tried"));
          fields.put(
              "sustained_" + each, figures.map(f -> (long) f.number("offered_rate")).orElse(0L));
          figures.ifPresent(held -> fields.put(each.toString(), held.fields()));
        });
    fields.put("steps", steps.values().stream().map(Figures::fields).toList());
    Json.writeResult(
        options.json,
        load.world(expectedOperations()),
        options.backend,
        load.tuned,
        findings,
        options.labelled(fields));
    return findings.passed() ? 0 : 1;
  }

  private long expectedOperations() {
    LoadOptions load = options.load;
    long summedRates =
        rates.isEmpty() ? 10L * load.rate : rates.stream().mapToLong(rate -> rate).sum();
    return (long) load.rate * load.warmUpSeconds + summedRates * (SETTLE_SECONDS + load.seconds);
  }

  private long search(Driver driver, Limits wanted)
      throws IOException, InterruptedException, ExecutionException {
    while (true) {
      NavigableMap<Long, Boolean> held = new TreeMap<>();
      steps.forEach((rate, figures) -> held.put(rate, wanted.heldBy(figures)));
      OptionalLong next = RateSearch.next(held);
      if (next.isEmpty() || steps.size() >= MAX_STEPS) {
        return RateSearch.best(held);
      }
      step(driver, wanted, next.getAsLong());
    }
  }

  /** Tries a rate, twice if it failed by a stall that passed: a step is too short to judge that. */
  private void step(Driver driver, Limits wanted, long rate)
      throws IOException, InterruptedException, ExecutionException {
    Figures first = measure(driver, steps, rate, stepSeconds);
    if (!wanted.heldBy(first) && wanted.heldAtTheEndOf(first)) {
      measure(driver, steps, rate, stepSeconds);
    }
  }

  /** Runs the full time at a rate, and then at ever lower ones until one holds. */
  private void confirm(Driver driver, Limits wanted, long best)
      throws IOException, InterruptedException, ExecutionException {
    long rate = best;
    for (int tries = 0; tries < MAX_CONFIRMATIONS && rate > 0; tries++) {
      if (!confirmations.containsKey(rate)) {
        measure(driver, confirmations, rate, options.load.seconds);
      }
      if (confirmations.tailMap(rate).values().stream().anyMatch(wanted::heldBy)) {
        break;
      }
      rate = RateSearch.rounded(rate * STEP_DOWN);
    }
  }

  private Figures measure(Driver driver, Map<Long, Figures> results, long rate, int seconds)
      throws IOException, InterruptedException, ExecutionException {
    Figures figures =
        new Figures(driver.offer((double) rate, SETTLE_SECONDS, seconds, FaultOptions.of()));
    say.accept(seconds + " s at " + figures.line());
    results.put(rate, figures);
    return figures;
  }
}
