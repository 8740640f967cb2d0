package dev.leasehold.lab.micro;

import static dev.leasehold.lab.micro.OtherCalls.at;

import dev.leasehold.AsyncTable;
import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntToLongFunction;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * {@code lab timers}. Its members share this JVM, and the one that makes the timed calls runs
 * timers too.
 */
@CommandLine.Command(
    name = "timers",
    showDefaultValues = true,
    description =
        "Times timers at a steady rate and when many fall due together, and other calls meanwhile.")
public final class TimersCommand implements Callable<Integer> {
  private static final int MEMBERS = 4;
  private static final int WAITING_ON_A_KEY = 100;
  private static final int MOST_CALLS_OUT = 1000;
  private static final Duration QUIET = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--waiting", paramLabel = "N", description = "Timers that stay in the future.")
  int waiting = 10_000_000;

  @Option(
      names = "--timer-rate",
      paramLabel = "N",
      description = "Timers due in each steady second.")
  int timerRate = 20_000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "Steady seconds, after 10 to warm up.")
  int seconds = 20;

  @Option(
      names = "--together",
      paramLabel = "N",
      description = "Timers that then fall due at once.")
  int together = 1_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Other calls a second; a fifth write.")
  int rate = 5000;

  @Option(
      names = "--load-seconds",
      paramLabel = "N",
      description = "Time to set the timers that run.")
  int loadSeconds = 40;

  private final Command<Long, Long, Long> ring =
      new Command<>("ring", 1, Codecs.int64(), Codecs.int64(), this::ring);

  private final Command<Long, Long, Long> set =
      new Command<>("set", 1, Codecs.int64(), Codecs.int64(), this::set);

  private final Command<Long, Long, Long> setMany =
      new Command<>("set-many", 1, Codecs.int64(), Codecs.int64(), this::setMany);

  private Latencies lateness = new Latencies();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("leasehold-timers");
    List<Leasehold> members = new ArrayList<>();
    try (Processes processes = new Processes(folder, List.of(folder));
        Cluster servers =
            new Cluster(processes, cluster, Build.OWN, false, Ports::reserve, MEMBERS, null)) {
      try {
        for (int i = 0; i < MEMBERS; i++) {
          members.add(
              OtherCalls.builder(servers)
                  .register(ring, set, setMany)
                  .maxMemoryBytes(Runtime.getRuntime().maxMemory() / 3 / MEMBERS)
                  .start());
        }
        return measure(members) ? 0 : 1;
      } finally {
        members.forEach(Leasehold::close);
      }
    }
  }

  /** Each timer that runs has a key of its own, which nobody owns. */
  private boolean measure(List<Leasehold> members) {
    load(members, "far", waiting / WAITING_ON_A_KEY, setMany, key -> key);
    Instant start = Instant.now().plusSeconds(loadSeconds).plus(QUIET);
    Instant end = start.plus(QUIET).plusSeconds(seconds);
    Instant burst = end.plus(QUIET);
    int steady = Math.toIntExact(timerRate * (QUIET.toSeconds() + seconds));
    load(
        members,
        "due",
        steady + together,
        set,
        key ->
            key < steady ? start.toEpochMilli() + key * 1000L / timerRate : burst.toEpochMilli());
    OtherCalls calls = new OtherCalls(members.get(0), members.get(1), rate);
    if (Instant.now().isAfter(start)) {
      throw new IllegalArgumentException("The timers took too long to set. Raise --load-seconds");
    }
    calls.play("warm-up", at(start.plus(QUIET)));
    printLateness();
    calls.play("steady", at(end));
    printLateness();
    calls.play("quiet", at(burst));
    printLateness();
    calls.play("together", CompletableFuture.runAsync(() -> awaitAll(members.get(0), burst)));
    printLateness();
    long once = countOnes(table(members.get(0), "due"));
    System.out.printf("%,d of %,d timers took effect exactly once%n", once, steady + together);
    return once == steady + together;
  }

  private static void load(
      List<Leasehold> members,
      String table,
      int keys,
      Command<Long, Long, Long> command,
      IntToLongFunction argument) {
    long startNanos = System.nanoTime();
    List<AsyncTable<Long>> tables =
        members.stream().map(each -> table(each, table).async()).toList();
    Queue<CompletableFuture<Long>> out = new ArrayDeque<>();
    long timers = 0;
    for (int key = 0; key < keys; key++) {
      out.add(tables.get(key % MEMBERS).apply("" + key, command, argument.applyAsLong(key)));
      timers += out.size() == MOST_CALLS_OUT ? out.remove().join() : 0;
    }
    timers += out.stream().mapToLong(CompletableFuture::join).sum();
    System.out.printf(
        "set %,d timers on %,d keys in %.0f s%n",
        timers, keys, (System.nanoTime() - startNanos) / 1e9);
  }

  private static void awaitAll(Leasehold member, Instant due) {
    Timers timers = member.withTimeout(PATIENCE).timers();
    while (hasOneBy(timers.waiting(null, 1), due) || hasOneBy(timers.failing(null, 1), due)) {
      LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
    }
  }

  private static boolean hasOneBy(Page<Timers.Entry> page, Instant time) {
    return page.items().isEmpty() ? page.next() != null : !page.items().get(0).time().isAfter(time);
  }

  private static long countOnes(Table<Long> table) {
    long ones = 0;
    String after = null;
    do {
      Page<Page.Item<Long>> page = table.scan("", after, 10_000);
      ones += page.items().stream().filter(item -> item.value() == 1).count();
      after = page.next();
    } while (after != null);
    return ones;
  }

  private static Table<Long> table(Leasehold member, String name) {
    return member.withTimeout(PATIENCE).table(name, Codecs.int64());
  }

  private Long set(Cell<Long> cell, Long dueMillis) {
    cell.set(0L);
    cell.schedule("ring", Instant.ofEpochMilli(dueMillis), ring, dueMillis);
    return 1L;
  }

  private Long setMany(Cell<Long> cell, Long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int i = 0; i < WAITING_ON_A_KEY; i++) {
      Instant time =
          cell.now().plus(Duration.ofDays(1)).plusMillis(random.nextInt(Integer.MAX_VALUE));
      cell.schedule("ring-" + i, time, ring, time.toEpochMilli());
    }
    return (long) WAITING_ON_A_KEY;
  }

  private synchronized Long ring(Cell<Long> cell, Long dueMillis) {
    lateness.record(
        Duration.between(Instant.ofEpochMilli(dueMillis), Instant.now()).toNanos(), true);
    long runs = Objects.requireNonNull(cell.get()) + 1;
    cell.set(runs);
    return runs;
  }

  private synchronized void printLateness() {
    System.out.printf("  %,d runs, late by %s%n", lateness.answered(), OtherCalls.show(lateness));
    lateness = new Latencies();
  }
}
