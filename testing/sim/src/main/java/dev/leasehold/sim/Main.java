package dev.leasehold.sim;

import static java.util.stream.Collectors.joining;

import dev.leasehold.internal.key.Transition;
import dev.leasehold.sim.world.AllocationLoader;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Runs a range of seeds, or shows what happens in one. */
@CommandLine.Command(
    name = "sim",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Simulates a whole cluster under faults, once for each seed, and checks every promise.")
public final class Main implements Callable<Integer> {
  /** A run of this many seeds fails unless they take some key through each of its transitions. */
  private static final int SEEDS_FOR_EVERY_TRANSITION = 1000;

  /** One for the JVM, since a copy of all classes for each run would fill its cache of code. */
  private static final ClassLoader LOADER = new AllocationLoader();

  @Option(names = "--first", description = "The first seed.")
  private long first = 1;

  @Option(names = "--seeds", description = "How many seeds to run.")
  private long seeds = 1000;

  @Option(names = "--threads", description = "How many seeds to run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--failures", description = "Stop after this many seeds have failed.")
  private int failures = 1;

  @Option(
      names = "--trace",
      paramLabel = "SEED",
      description = "Print all that happens in this one seed.")
  private @Nullable Long traced;

  @Option(
      names = "--key",
      split = ",",
      description = "With --trace: only faults, and lines about these keys, such as k2.")
  private List<String> keys = List.of();

  @Option(
      names = "--fault",
      description = "Make half of every seed's faults this one: ${COMPLETION-CANDIDATES}.")
  private Faults.@Nullable Kind fault;

  private final Set<Extra> extras = EnumSet.noneOf(Extra.class);

  @Option(
      names = "--recovery",
      description =
          "Simulate whole servers instead, with disks that come back old or empty, and an operator.")
  private boolean recovery;

  @Option(names = "--expiry", description = "Give half of all writes a time to live.")
  void expiry(boolean on) {
    add(Extra.EXPIRY, on);
  }

  @Option(names = "--history", description = "Turn the tables' history on, and check it.")
  void history(boolean on) {
    add(Extra.HISTORY, on);
  }

  @Option(names = "--feed", description = "As --history, and also consume changes and events.")
  void feed(boolean on) {
    add(Extra.FEED, on);
  }

  @Option(
      names = "--timers",
      description = "Also schedule, cancel and send commands, and check them.")
  void timers(boolean on) {
    add(Extra.TIMERS, on);
  }

  @Option(names = "--indexes", description = "Store values as JSON, and index and query them.")
  void indexes(boolean on) {
    add(Extra.INDEXES, on);
  }

  @Option(names = "--saves", description = "Write many keys in one instant, so they share commits.")
  void saves(boolean on) {
    add(Extra.SAVES, on);
  }

  @Option(names = "--mirrors", description = "Keep mirrors of a table, and have them catch up.")
  void mirrors(boolean on) {
    add(Extra.MIRRORS, on);
  }

  @Option(
      names = "--stop",
      description =
          "Stop all members and then all servers, and start them again, as an upgrade does.")
  void stop(boolean on) {
    add(Extra.STOP, on);
  }

  private void add(Extra extra, boolean on) {
    if (on) {
      extras.add(extra);
    }
  }

  public static void main(String[] args) throws ReflectiveOperationException {
    // The warnings of members and servers are all about faults that the simulation made.
    System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    System.exit(run(args));
  }

  /** Runs the command on classes in which any allocation can fail, and returns its exit code. */
  static int run(String... args) throws ReflectiveOperationException {
    Class<?> command = LOADER.loadClass(Main.class.getName());
    return new CommandLine(command.getConstructor().newInstance()).execute(args);
  }

  @Override
  public Integer call() throws InterruptedException {
    return traced != null ? trace(traced) : sweep();
  }

  private Simulation.Result runSeed(long seed, @Nullable Consumer<String> trace) {
    return recovery
        ? Simulation.runRecovery(seed, trace)
        : Simulation.run(seed, fault, extras, trace);
  }

  private int trace(long seed) {
    Pattern wanted =
        Pattern.compile(
            "^[ \\d.]+(?!CALL|STORE|KEY)[A-Z]{3,} |/(" + String.join("|", keys) + ")\\b");
    Simulation.Result result =
        runSeed(
            seed,
            line -> {
              if (keys.isEmpty() || wanted.matcher(line).find()) {
                System.out.println(line);
              }
            });
    if (result.failure() != null) {
      result.failure().printStackTrace(System.out);
    }
    return result.failure() == null ? 0 : 1;
  }

  private int sweep() throws InterruptedException {
    AtomicLong next = new AtomicLong(first);
    AtomicInteger failed = new AtomicInteger();
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    Runnable work =
        () -> {
          for (long seed;
              failed.get() < failures && (seed = next.getAndIncrement()) < first + seeds; ) {
            Simulation.Result result = runSeed(seed, null);
            totals.merge("seeds", 1L, Long::sum);
            result.counts().forEach((name, count) -> totals.merge(name, count, Long::sum));
            if (result.failure() != null) {
              failed.incrementAndGet();
              System.out.println(
                  result.report()
                      + (fault == null ? "" : " --fault " + fault)
                      + extras.stream().map(each -> " " + each.option()).collect(joining())
                      + (recovery ? " --recovery" : ""));
            }
          }
        };
    long startNanos = System.nanoTime();
    List<Thread> workers = Stream.generate(() -> new Thread(work)).limit(threads).toList();
    workers.forEach(Thread::start);
    for (Thread worker : workers) {
      worker.join();
    }
    System.out.println(totals);
    System.out.println(
        failed
            + " of "
            + totals.getOrDefault("seeds", 0L)
            + " seeds failed, in "
            + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds()
            + " s");
    if (failed.get() > 0) {
      return 1;
    }
    List<Transition> missed = recovery ? List.of() : missedTransitions(totals);
    if (!missed.isEmpty()) {
      System.out.println("No seed reached the transitions " + missed);
    }
    return missed.isEmpty() || seeds < SEEDS_FOR_EVERY_TRANSITION ? 0 : 1;
  }

  private static List<Transition> missedTransitions(Map<String, Long> totals) {
    return Stream.of(Transition.values())
        .filter(transition -> !totals.containsKey(Service.countOf(transition)))
        .toList();
  }
}
