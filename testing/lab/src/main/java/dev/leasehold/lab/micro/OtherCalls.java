package dev.leasehold.lab.micro;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.Table;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.postgres.PostgresStore;
import java.time.Duration;
import java.time.Instant;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Times a member's ordinary calls while the cluster does some work of its own. */
final class OtherCalls {
  private static final int GAME_KEYS = 10_000;

  private final Table<Long> gold;
  private final int rate;

  /** Has {@code other} take half of the keys that {@code game} will call. */
  OtherCalls(Leasehold game, Leasehold other, int rate) {
    this.rate = rate;
    gold = game.table("gold", Codecs.int64());
    AsyncTable<Long> others =
        other.withTimeout(Duration.ofMinutes(1)).table("gold", Codecs.int64()).async();
    IntStream.range(0, GAME_KEYS / 2)
        .mapToObj(i -> others.prefer("" + 2 * i))
        .toList()
        .forEach(CompletableFuture::join);
  }

  static LeaseholdBuilder builder(Cluster servers) {
    LeaseholdBuilder builder = Leasehold.builder().coordinators(servers.access().coordinators());
    String url = servers.access().postgres();
    return url == null ? builder : builder.store(PostgresStore.at(url));
  }

  static CompletableFuture<?> at(Instant time) {
    long millis = Duration.between(Instant.now(), time).toMillis();
    return new CompletableFuture<>().completeOnTimeout(time, millis, TimeUnit.MILLISECONDS);
  }

  /** Makes calls at a fixed rate, each timed from when it was due. */
  void play(String phase, CompletableFuture<?> over) {
    Latencies reads = new Latencies();
    Latencies writes = new Latencies();
    SplittableRandom random = new SplittableRandom(1);
    long startNanos = System.nanoTime();
    for (long made = 0; !over.isDone(); made++) {
      long dueNanos = startNanos + made * 1_000_000_000L / rate;
      while (System.nanoTime() < dueNanos) {
        LockSupport.parkNanos(dueNanos - System.nanoTime());
      }
      String key = "" + random.nextInt(GAME_KEYS);
      boolean writing = made % 5 == 0;
      var unused =
          (writing ? gold.async().put(key, made) : gold.async().get(key))
              .whenComplete(
                  (result, failure) -> {
                    synchronized (this) {
                      (writing ? writes : reads)
                          .record(System.nanoTime() - dueNanos, failure == null);
                    }
                  });
    }
    over.join();
    synchronized (this) {
      System.out.printf(
          "%-8s %5.0f s   reads %s   writes %s%n",
          phase, (System.nanoTime() - startNanos) / 1e9, show(reads), show(writes));
    }
  }

  static String show(Latencies calls) {
    return String.format(
        "p50 %.2f, p99 %.2f, longest %.0f ms, %d failed",
        calls.percentileMillis(50),
        calls.percentileMillis(99),
        calls.longestMillis(),
        calls.failed());
  }
}
