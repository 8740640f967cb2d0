package dev.leasehold.lab.micro;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;
import org.openjdk.jmh.annotations.Warmup;

/** A read at the owner, against the least that it could cost: a map look-up and both clocks. */
@State(Scope.Benchmark)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(5)
public class ReadBenchmark {
  private static final int KEYS = 5000;

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Table<Inventory> table =
      cluster.member().table("inventory", Codecs.json(Inventory.class));
  private final Map<String, Inventory> map = new ConcurrentHashMap<>();
  private final String[] keys =
      IntStream.range(0, KEYS).mapToObj(i -> "player-" + i).toArray(String[]::new);

  public ReadBenchmark() {
    for (String key : keys) {
      map.put(key, Inventory.ofSize(512));
      table.put(key, Inventory.ofSize(512));
    }
  }

  @TearDown
  public void stop() {
    cluster.close();
  }

  @Benchmark
  public @Nullable Inventory owner() {
    return table.get(anyKey());
  }

  @Benchmark
  public @Nullable Inventory mapAndClocks() {
    Inventory inventory = map.get(anyKey());
    return System.nanoTime() != 0 && System.currentTimeMillis() != 0 ? inventory : null;
  }

  /** Low numbers are far likelier than high ones. */
  private String anyKey() {
    float even = ThreadLocalRandom.current().nextFloat();
    return keys[(int) (even * even * even * (KEYS - 1))];
  }
}
