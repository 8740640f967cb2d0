package dev.leasehold.lab.micro;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Limits;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/**
 * Times every public call, one at a time, at the owner and away from it, and checks each answer.
 */
@CommandLine.Command(
    name = "calls",
    description = "Times every call of the API against a running cluster.")
public final class CallsCommand implements Callable<Integer> {
  private static final long CELL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);
  private static final long BESIDE_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long SPACING_NANOS = TimeUnit.MILLISECONDS.toNanos(13);
  private static final int MIN_CALLS = 7;
  private static final int MAX_CALLS = 5000;

  @CommandLine.Option(names = "--coordinators", description = "Default: those of 'cluster up'.")
  String coordinators = "127.0.0.1:7400";

  @CommandLine.Option(names = "--sizes", split = ",", description = "Value sizes in bytes.")
  List<Integer> sizes = List.of(16, 512, 64 << 10, Limits.MAX_VALUE_BYTES - 64);

  @Override
  public Integer call() {
    System.out.println("Median microseconds: blocking / asynchronous");
    time("bytes", Codecs.bytes(), byte[]::new);
    time("JSON", Codecs.json(Inventory.class), Inventory::ofSize);
    return 0;
  }

  private <V> void time(String kind, Codec<V> codec, IntFunction<V> ofSize) {
    Command<V, Long, Long> touch =
        new Command<>(
            "touch",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (cell, number) -> {
              cell.set(cell.get());
              return number;
            });
    Transfer<V, V, Long, Long> swap =
        new Transfer<>(
            "swap",
            1,
            Codecs.int64(),
            Codecs.int64(),
            (first, second, number) -> {
              V held = first.get();
              first.set(second.get());
              second.set(held);
              return number;
            });
    LeaseholdBuilder builder =
        Leasehold.builder()
            .coordinators(coordinators)
            .register(touch, swap)
            .movePolicy(MovePolicy.NEVER_MOVE);
    try (Leasehold owner = builder.start();
        Leasehold other = builder.start()) {
      Map<String, List<String>> rows = new LinkedHashMap<>();
      // The first pass warms the JVM up, and is dropped.
      for (int size :
          IntStream.concat(IntStream.of(512), sizes.stream().mapToInt(s -> s)).toArray()) {
        V value = ofSize.apply(size);
        List.of("a", "b").forEach(key -> owner.table("calls-" + kind, codec).put(key, value));
        for (Leasehold caller : List.of(owner, other)) {
          Table<V> table = caller.table("calls-" + kind, codec);
          for (Timed call : calls(caller, table, value, touch, swap)) {
            rows.computeIfAbsent(
                    call.name + (caller == owner ? ", owner" : ", elsewhere"),
                    unused -> new ArrayList<>())
                .add(
                    median(call.blocking, call.expected)
                        + " / "
                        + median(() -> call.async.get().join(), call.expected));
          }
        }
      }
      System.out.printf(
          "%n| %s | %s |%n",
          kind, String.join(" | ", sizes.stream().map(size -> size + " B").toList()));
      rows.forEach(
          (name, cells) ->
              System.out.printf(
                  "| %s | %s |%n", name, String.join(" | ", cells.subList(1, cells.size()))));
      timeBesideLarge(
          owner.table("calls-" + kind, codec), other.table("calls-" + kind, codec), ofSize, touch);
    }
  }

  /** Times small calls from elsewhere while their owner rewrites the largest value, on and on. */
  private <V> void timeBesideLarge(
      Table<V> owner, Table<V> other, IntFunction<V> ofSize, Command<V, Long, Long> touch) {
    V small = ofSize.apply(512);
    owner.put("a", small);
    owner.put("b", ofSize.apply(Collections.max(sizes)));
    AtomicBoolean timing = new AtomicBoolean(true);
    CompletableFuture<Void> large =
        CompletableFuture.runAsync(
            () -> {
              while (timing.get()) {
                owner.apply("b", touch, 7L);
              }
            });
    long[] reads = sample(() -> other.get("a"), small, BESIDE_NANOS, SPACING_NANOS);
    long[] writes = sample(() -> other.apply("a", touch, 7L), 7L, BESIDE_NANOS, SPACING_NANOS);
    timing.set(false);
    large.join();
    System.out.printf(
        "512 B from elsewhere, beside the largest applies: get p99 %s, apply p99 %s%n",
        percentile(reads, 99), percentile(writes, 99));
  }

  private record Timed(
      String name,
      @Nullable Object expected,
      Supplier<?> blocking,
      Supplier<CompletableFuture<?>> async) {}

  private static <V> List<Timed> calls(
      Leasehold caller,
      Table<V> table,
      V value,
      Command<V, Long, Long> touch,
      Transfer<V, V, Long, Long> swap) {
    AsyncTable<V> async = table.async();
    List<String> both = List.of("a", "b");
    return List.of(
        new Timed("get", value, () -> table.get("a"), () -> async.get("a")),
        new Timed(
            "getAll of 2",
            2,
            () -> table.getAll(both).size(),
            () -> async.getAll(both).thenApply(Map::size)),
        new Timed(
            "put",
            null,
            () -> {
              table.put("a", value);
              return null;
            },
            () -> async.put("a", value)),
        new Timed(
            "putIfAbsent",
            false,
            () -> table.putIfAbsent("a", value),
            () -> async.putIfAbsent("a", value)),
        new Timed(
            "compareAndSet",
            true,
            () -> table.compareAndSet("a", value, value),
            () -> async.compareAndSet("a", value, value)),
        new Timed(
            "update",
            value,
            () -> table.update("a", old -> old),
            () -> async.update("a", old -> old)),
        new Timed(
            "apply", 7L, () -> table.apply("a", touch, 7L), () -> async.apply("a", touch, 7L)),
        new Timed(
            "transact",
            7L,
            () -> caller.transact(swap, table.key("a"), table.key("b"), 7L),
            () -> caller.transactAsync(swap, table.key("a"), table.key("b"), 7L)));
  }

  private static String median(Supplier<?> call, @Nullable Object expected) {
    return percentile(sample(call, expected, CELL_NANOS, 0), 50);
  }

  /** Returns the calls' times, sorted. With a spacing, each is timed from when it was due. */
  private static long[] sample(
      Supplier<?> call, @Nullable Object expected, long forNanos, long spacingNanos) {
    long[] nanos = new long[MAX_CALLS];
    int count = 0;
    for (long start = System.nanoTime();
        count < MIN_CALLS || (count < MAX_CALLS && System.nanoTime() - start < forNanos); ) {
      long due = spacingNanos == 0 ? System.nanoTime() : start + count * spacingNanos;
      while (System.nanoTime() < due) {
        LockSupport.parkNanos(due - System.nanoTime());
      }
      Object answer = call.get();
      nanos[count++] = System.nanoTime() - due;
      if (!Objects.deepEquals(answer, expected)) {
        throw new IllegalStateException("A call gave a wrong answer");
      }
    }
    return Arrays.stream(nanos, 0, count).sorted().toArray();
  }

  private static String percentile(long[] sortedNanos, int percent) {
    double micros = sortedNanos[sortedNanos.length * percent / 100] / 1000.0;
    return (micros < 10 ? "%.2f" : "%.0f").formatted(micros);
  }
}
