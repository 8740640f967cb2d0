package dev.leasehold.lab.micro;

import static dev.leasehold.lab.micro.OtherCalls.at;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lab expiry}. The member that makes the timed calls is also the one that sweeps. */
@CommandLine.Command(
    name = "expiry",
    showDefaultValues = true,
    description =
        "Lets many keys expire at one moment, and times other calls before and during their removal.")
public final class ExpiryCommand implements Callable<Integer> {
  private static final int BATCH_KEYS = 10_000;
  private static final Duration STEADY = Duration.ofSeconds(20);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--keys", paramLabel = "N", description = "Keys that expire.")
  int keys = 1_000_000;

  @Option(names = "--rate", paramLabel = "N", description = "Other calls a second; a fifth write.")
  int rate = 5000;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "How long after the start they expire.")
  int seconds = 100;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("leasehold-expiry");
    try (Processes processes = new Processes(folder, List.of(folder));
        Cluster servers =
            new Cluster(processes, cluster, Build.OWN, false, Ports::reserve, 2, null);
        Leasehold game = OtherCalls.builder(servers).start();
        Leasehold other = OtherCalls.builder(servers).start()) {
      Instant end = Instant.now().plusSeconds(seconds);
      load(game, end);
      if (Instant.now().isAfter(end.minus(STEADY).minusSeconds(10))) {
        throw new IllegalArgumentException("The keys took too long to load. Raise --seconds");
      }
      // The other member has no view with a time to live, so it lists what the store holds.
      Table<byte[]> stored = other.table("mail", Codecs.bytes());
      OtherCalls calls = new OtherCalls(game, other, rate);
      calls.play("warm-up", at(end.minus(STEADY)));
      calls.play("before", at(end));
      calls.play("during", CompletableFuture.runAsync(() -> awaitLast(stored)));
      calls.play("after", at(Instant.now().plus(STEADY)));
      long left = count(stored);
      System.out.printf("%,d of %,d keys are left%n", left, keys);
      return left == 0 ? 0 : 1;
    }
  }

  /** Names of one length, which both stores sort alike. */
  private static String name(int key) {
    return String.format("%010d", key);
  }

  private void load(Leasehold member, Instant end) {
    byte[] value = new byte[100];
    for (int from = 0; from < keys; from += BATCH_KEYS) {
      Map<String, byte[]> batch = new HashMap<>();
      for (int key = from; key < Math.min(keys, from + BATCH_KEYS); key++) {
        batch.put(name(key), value);
      }
      member
          .table("mail", Codecs.bytes())
          .expiringAfter(Duration.between(Instant.now(), end))
          .putAll(batch);
    }
  }

  private void awaitLast(Table<byte[]> stored) {
    while (!stored.keys(name(keys - 1), null, 1).items().isEmpty()) {
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
    }
  }

  private static long count(Table<byte[]> stored) {
    long count = 0;
    String after = null;
    do {
      Page<String> page = stored.keys("", after, BATCH_KEYS);
      count += page.items().size();
      after = page.next();
    } while (after != null);
    return count;
  }
}
