package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/**
 * Measures one shard with 10 million timers. A million fall due together, and then 20,000 a second.
 * Argument: a scratch folder.
 */
final class TimerBench {
  private static final int WAITING = 10_000_000;
  private static final int TOGETHER = 1_000_000;
  private static final int IN_A_MILLISECOND = 20;
  private static final long STEADY_FROM_MILLIS = 1000;
  private static final long STEADY_NANOS = 10_000_000_000L;
  private static final long POLL_NANOS = 50_000_000;

  private final RandomGenerator random = new SplittableRandom(1);
  private final BenchShard shard;
  private LongStream.Builder readNanos = LongStream.builder();

  private TimerBench(BenchShard shard) {
    this.shard = shard;
  }

  public static void main(String[] args) throws IOException {
    try (BenchShard shard = new BenchShard(args[0])) {
      TimerBench bench = new TimerBench(shard);
      BenchShard.measure("put", bench::fill);
      shard.flush();
      shard
          .state
          .keepers
          .get(ShardTimers.class)
          .figures()
          .forEach(f -> System.out.println("  " + f.name() + " " + f.value()));
      BenchShard.measure("due together", () -> bench.runDue(0, LongStream.builder(), 0));
      BenchShard.measure(
          "the first read over their tombstones",
          () -> 1 + bench.runDue(STEADY_FROM_MILLIS - 1, LongStream.builder(), 0));
      BenchShard.measure("steady", bench::runSteadily);
    }
  }

  private long fill() {
    for (long i = 0; i < WAITING + TOGETHER; i++) {
      // Timers are not set in the order of their times.
      long rank = i * 7_654_321 % (WAITING + TOGETHER) - TOGETHER;
      long dueMillis = rank < 0 ? 0 : STEADY_FROM_MILLIS + rank / IN_A_MILLISECOND;
      int number = random.nextInt(BenchShard.KEYS);
      byte[] body = new byte[16];
      random.nextBytes(body);
      Timer timer =
          new Timer(
              BenchShard.key(number),
              "craft-" + i,
              random.nextLong(),
              dueMillis,
              0,
              "finish",
              body);
      shard.commit(number, new Attachment.Timers(List.of(), List.of(), List.of(timer)));
    }
    return WAITING + TOGETHER;
  }

  private long runSteadily() {
    readNanos = LongStream.builder();
    LongStream.Builder lateNanos = LongStream.builder();
    long startNanos = System.nanoTime();
    long ran = 0;
    for (long nanos = 0; nanos < STEADY_NANOS; nanos = System.nanoTime() - startNanos) {
      ran += runDue(STEADY_FROM_MILLIS + nanos / 1_000_000, lateNanos, startNanos);
      if (ran != (nanos / 1_000_000 + 1) * IN_A_MILLISECOND) {
        throw new IllegalStateException(ran + " timers have run after " + nanos + " ns");
      }
      LockSupport.parkNanos(startNanos + nanos + POLL_NANOS - System.nanoTime());
    }
    BenchShard.printMillis("a page", readNanos.build());
    BenchShard.printMillis("late", lateNanos.build());
    return ran;
  }

  private long runDue(long untilMillis, LongStream.Builder lateNanos, long startNanos) {
    long ran = 0;
    byte[] after = null;
    do {
      TimerQuery.Page page =
          read(new TimerQuery.Due(false, 0, RangeMap.SPACE, untilMillis, after, 2000));
      for (Timer timer : page.timers()) {
        shard.commit(
            BenchShard.numberOf(timer.key()),
            new Attachment.Timers(List.of(timer.ref()), List.of(timer.name()), List.of()));
        lateNanos.add(
            System.nanoTime() - startNanos - (timer.dueMillis() - STEADY_FROM_MILLIS) * 1_000_000);
        ran++;
      }
      after = page.next();
    } while (after != null);
    return ran;
  }

  private TimerQuery.Page read(TimerQuery.Due query) {
    long startNanos = System.nanoTime();
    NavigableMap<byte[], byte[]> known =
        shard.state.keepers.get(ShardTimers.class).gaps.beginSearch();
    var found =
        shard
            .state
            .storage
            .readSorted(
                Storage.Index.TIMERS,
                records -> {
                  TimerSearch search = new TimerSearch(records, new ErasedTimers(), query.limit());
                  return Map.entry(search.due(query, position -> true, known), search.gaps);
                })
            .join();
    shard.state.keepers.get(ShardTimers.class).gaps.endSearch(found.getValue());
    readNanos.add(System.nanoTime() - startNanos);
    return found.getKey();
  }
}
