package dev.leasehold.lab.micro;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.lab.peers.ValkeyBoard;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.Usage;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab indexes}. Its members share this JVM, and each writes its own share of the keys. */
@CommandLine.Command(
    name = "indexes",
    showDefaultValues = true,
    description = "Times indexes and rankings. Half of the writes go to a hundredth of the keys.")
public final class IndexesCommand implements Callable<Integer> {
  private static final int TYPES = 200;
  private static final int PRICES = 10_000_000;
  private static final int WARM_SECONDS = 8;
  private static final Duration PATIENCE = Duration.ofSeconds(20);

  enum Scene {
    /** Writes without and with two indexes, their build, and queries under writes. */
    SEARCH,
    BOARD,
    /** The same board in Valkey. */
    VALKEY
  }

  record Lot(String type, long price, String seller, long endsAt, String note) {}

  record Score(long points) {}

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Parameters(paramLabel = "SCENE", description = "${COMPLETION-CANDIDATES}")
  Scene scene = Scene.SEARCH;

  @Option(names = "--members", paramLabel = "N", description = "Members that write.")
  int memberCount = 4;

  @Option(names = "--keys", paramLabel = "N", description = "Lots or players.")
  int keys = 10_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Writes a second.")
  int rate = 100_000;

  @Option(names = "--queries", paramLabel = "N", description = "Pages of 50 keys a second.")
  int queries = 10_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The length of each measurement.")
  int seconds = 15;

  private final List<Leasehold> members = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("leasehold-indexes");
    try (Processes processes = new Processes(folder, List.of(folder))) {
      if (scene == Scene.VALKEY) {
        valkey(processes);
        return 0;
      }
      try (Cluster servers =
          new Cluster(
              processes, cluster, Build.OWN, false, Ports::reserve, memberCount + 1, null)) {
        try {
          // The last only reads.
          for (int i = 0; i <= memberCount; i++) {
            members.add(
                OtherCalls.builder(servers)
                    .timeout(PATIENCE)
                    .maxMemoryBytes(Runtime.getRuntime().maxMemory() / 4 / memberCount)
                    .start());
          }
          return (scene == Scene.SEARCH ? search(processes) : board(processes)) ? 0 : 1;
        } finally {
          members.forEach(Leasehold::close);
        }
      }
    }
  }

  private boolean search(Processes processes) {
    BiFunction<Integer, SplittableRandom, Lot> lot =
        (key, random) ->
            new Lot(
                "type-" + key % TYPES,
                random.nextInt(PRICES),
                "seller-" + key / 20,
                System.currentTimeMillis(),
                "x".repeat(100));
    Writer writer = writerOf("lot", Lot.class, lot);
    load(writer);
    Pace.run(memberCount, rate, WARM_SECONDS, Long.MAX_VALUE, skewed(writer)).join();
    double before = timeWrites("no index", rate, writer, processes);
    Table<Lot> lots = members.get(memberCount).table("lot", Codecs.json(Lot.class));
    long startNanos = System.nanoTime();
    Index<Lot> byPrice = lots.index("type", "price");
    List<Index<Lot>> both = List.of(byPrice, lots.index("seller", "endsAt"));
    var meanwhile = Pace.run(memberCount, rate / 10, WARM_SECONDS, Long.MAX_VALUE, skewed(writer));
    both.stream()
        .map(index -> CompletableFuture.runAsync(index::create))
        .toList()
        .forEach(CompletableFuture::join);
    while (!both.stream().allMatch(Index::isReady)) {
      LockSupport.parkNanos(Duration.ofMillis(100).toNanos());
    }
    System.out.printf(
        "built both in %.1f s; writes %s%n",
        secondsSince(startNanos), OtherCalls.show(meanwhile.join()));
    double with = timeWrites("2 indexes", rate, writer, processes);

    Pace.Calls pages =
        (thread, number, random) ->
            byPrice
                .where("type-" + random.nextInt(TYPES))
                .atLeast(random.nextInt(PRICES / 2))
                .keysAsync(null, 50);
    var writes =
        Pace.run(memberCount, rate / 2, WARM_SECONDS + seconds, Long.MAX_VALUE, skewed(writer));
    Pace.run(1, queries, WARM_SECONDS, Long.MAX_VALUE, pages).join();
    Latencies times = Pace.run(1, queries, seconds, Long.MAX_VALUE, pages).join();
    System.out.printf(
        "queries %s; writes %s%n", OtherCalls.show(times), OtherCalls.show(writes.join()));
    writes = Pace.run(memberCount, rate / 2, WARM_SECONDS / 2.0, Long.MAX_VALUE, skewed(writer));
    times = Pace.run(2, Pace.FLAT_OUT, WARM_SECONDS / 2.0, Long.MAX_VALUE, pages).join();
    System.out.printf(
        "a flood of %,d queries a second: writes %s%n",
        times.answered() * 2 / WARM_SECONDS, OtherCalls.show(writes.join()));
    boolean isRight = keys > 1_000_000 || new IndexAudit(byPrice).run().isEmpty();

    // Writes get cheaper as a run goes on, so the indexes are compared with both sides.
    both.forEach(Index::drop);
    double without = (before + timeWrites("dropped", rate, writer, processes)) / 2;
    System.out.printf("two indexes cost %.0f%% more CPU%n", 100 * (with / without - 1));
    return isRight;
  }

  private boolean board(Processes processes) {
    Writer writer =
        writerOf("score", Score.class, (key, random) -> new Score(random.nextInt(PRICES)));
    load(writer);
    Table<Score> scores = members.get(memberCount).table("score", Codecs.json(Score.class));
    scores.changes().keepFor(Duration.ofMinutes(10));
    long heapBytes = liveHeapBytes();
    long startNanos = System.nanoTime();
    try (Ranking board = scores.ranking("points")) {
      while (!board.isReady()) {
        LockSupport.parkNanos(Duration.ofMillis(10).toNanos());
      }
      System.out.printf("ready in %.1f s", secondsSince(startNanos));
      System.out.printf(", and %d MB%n", (liveHeapBytes() - heapBytes) / 1_000_000);
      for (int each : List.of(rate, Pace.FLAT_OUT)) {
        Latencies lags = new Latencies();
        var ranks =
            timeRanks(
                key -> {
                  lags.record(board.lag().toNanos(), true);
                  return board.placeOf(key);
                });
        timeWrites("board", each, writer, processes);
        System.out.printf(
            "  rank %s; lag %s%n", OtherCalls.show(ranks.join()), OtherCalls.show(lags));
      }
      board.catchUp().join();
      return board.size() == keys
          && board.top(1000).stream()
              .allMatch(
                  place -> new Score(place.score().longValue()).equals(scores.get(place.key())));
    }
  }

  private void valkey(Processes processes) throws IOException, InterruptedException {
    try (ValkeyBoard board = new ValkeyBoard(processes)) {
      Writer writer = (thread, key, random) -> board.put(nameOf(key), random.nextInt(PRICES));
      load(writer);
      for (int each : List.of(rate, Pace.FLAT_OUT)) {
        var ranks = timeRanks(board::rankOf);
        timeWrites("valkey", each, writer, processes);
        System.out.printf("  rank %s%n", OtherCalls.show(ranks.join()));
      }
    }
  }

  /** Asks a thousand times a second at most, during a measurement of writes. */
  private CompletableFuture<Latencies> timeRanks(Function<String, Object> rankOf) {
    return CompletableFuture.supplyAsync(
        () -> {
          LockSupport.parkNanos(Duration.ofSeconds(WARM_SECONDS).toNanos());
          Latencies times = new Latencies();
          SplittableRandom random = new SplittableRandom();
          for (long startNanos = System.nanoTime(); secondsSince(startNanos) < seconds; ) {
            String key = nameOf(random.nextInt(keys));
            long askedNanos = System.nanoTime();
            var unused = rankOf.apply(key);
            times.record(System.nanoTime() - askedNanos, true);
            LockSupport.parkNanos(Duration.ofMillis(1).toNanos());
          }
          return times;
        },
        task -> new Thread(task, "ranks").start());
  }

  private interface Writer {
    CompletableFuture<?> write(int thread, int key, SplittableRandom random);
  }

  private <V> Writer writerOf(
      String table, Class<V> type, BiFunction<Integer, SplittableRandom, V> value) {
    List<AsyncTable<V>> tables =
        members.stream().map(each -> each.table(table, Codecs.json(type)).async()).toList();
    return (thread, key, random) -> tables.get(thread).put(nameOf(key), value.apply(key, random));
  }

  private static String nameOf(int key) {
    return "key-" + key;
  }

  private void load(Writer writer) {
    long startNanos = System.nanoTime();
    Pace.Calls each =
        (thread, number, random) -> insist(writer, thread, (int) number * memberCount + thread);
    Pace.run(memberCount, Pace.FLAT_OUT, Double.MAX_VALUE, keys / memberCount, each).join();
    System.out.printf("loaded %,d keys in %.0f s%n", keys, secondsSince(startNanos));
  }

  private static CompletableFuture<Boolean> insist(Writer writer, int thread, int key) {
    return writer
        .write(thread, key, new SplittableRandom())
        .thenApply(done -> true)
        .exceptionallyComposeAsync(
            failure -> insist(writer, thread, key),
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
  }

  private Pace.Calls skewed(Writer writer) {
    int share = keys / memberCount;
    return (thread, number, random) ->
        writer.write(
            thread,
            random.nextInt(random.nextBoolean() ? share : 1 + share / 100) * memberCount + thread,
            random);
  }

  /** Prints the rate, the times and the CPU of writes, and returns the microseconds for each. */
  private double timeWrites(String what, int wanted, Writer writer, Processes processes) {
    Pace.run(memberCount, wanted, WARM_SECONDS, Long.MAX_VALUE, skewed(writer)).join();
    Map<String, Double> before = Usage.cpuSeconds(processes);
    long startNanos = System.nanoTime();
    Latencies times = Pace.run(memberCount, wanted, seconds, Long.MAX_VALUE, skewed(writer)).join();
    double rateDone = times.answered() / secondsSince(startNanos);
    Map<String, Double> micros = new TreeMap<>();
    Usage.cpuSeconds(processes)
        .forEach(
            (kind, used) ->
                micros.put(kind, (used - before.getOrDefault(kind, 0.0)) * 1e6 / times.answered()));
    System.out.printf(
        "%s: %,.0f writes/s, %s; us of CPU each: %s%n",
        what,
        rateDone,
        OtherCalls.show(times),
        micros.entrySet().stream()
            .map(each -> "%s %.1f".formatted(each.getKey(), each.getValue()))
            .collect(Collectors.joining(", ")));
    return micros.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  private static double secondsSince(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private static long liveHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
