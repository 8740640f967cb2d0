package dev.leasehold.lab.micro;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.Usage;
import dev.leasehold.processes.Ports;
import dev.leasehold.store.HistorySetting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lab shard}: real servers, and clients that send the store commits without members. */
@CommandLine.Command(
    name = "shard",
    description = "Measures the store alone: writes with request ids and history.")
public final class ShardCommand implements Callable<Integer> {
  private static final int CLIENTS = 2;
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--keys", paramLabel = "N", description = "Of 512 B each. Default: 1000000.")
  int keys = 1_000_000;

  @Option(names = "--seconds", paramLabel = "N", description = "Default: 60.")
  int seconds = 60;

  @Option(
      names = "--every",
      paramLabel = "N",
      description = "Seconds between reports. Default: 10.")
  int every = 10;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Writes a second. Default: as many as the shards take.")
  long rate;

  @Option(
      names = "--open",
      paramLabel = "N",
      description = "The most writes under way. Default: 6000.")
  int open = 6000;

  @Option(names = "--ids", paramLabel = "PERCENT", description = "Writes with ids. Default: 100.")
  int idPercent = 100;

  @Option(
      names = "--history-seconds",
      paramLabel = "N",
      description = "How long history is kept. Default: none is.")
  long historySeconds;

  private final List<ShardClient> clients = new ArrayList<>();
  private final Recorder micros = new Recorder(3);
  private final LongAdder wrong = new LongAdder();
  private volatile boolean running = true;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (open < CLIENTS || keys < 2L * CLIENTS * open || every < 1 || rate < 0) {
      throw new IllegalArgumentException(
          "--open must be at least 2, --keys four times that, --every at least 1, and --rate not negative");
    }
    Path folder = Files.createTempDirectory("leasehold-shard");
    // PostgreSQL may run as another user.
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwx--x--x"));
    try (Processes processes = new Processes(folder, List.of(folder));
        Cluster servers =
            new Cluster(processes, cluster, Build.OWN, false, Ports::reserve, 0, null)) {
      if (servers.file().shards().isEmpty() && servers.file().gateways().isEmpty()) {
        throw new IllegalArgumentException("lab shard reaches PostgreSQL only through gateways");
      }
      for (int i = 0; i < CLIENTS; i++) {
        clients.add(
            new ShardClient(
                servers.file(), i, CLIENTS, keys / CLIENTS, idPercent, historySeconds > 0, wrong));
      }
      load();
      Thread pacer = new Thread(this::offer, "pacer");
      pacer.start();
      report(processes);
      running = false;
      pacer.join();
      servers.checkRunning();
    } finally {
      running = false;
      clients.forEach(client -> client.node.abort());
    }
    System.out.printf("wrong answers: %d%n", wrong.sum());
    return wrong.sum() == 0 ? 0 : 1;
  }

  private void load() throws InterruptedException {
    Semaphore room = new Semaphore(open);
    for (int i = 0; i < keys / CLIENTS; i++) {
      int index = i;
      room.acquire(CLIENTS);
      clients.forEach(c -> c.node.env().execute(() -> c.create(index, room::release)));
    }
    room.acquire(open);
    if (historySeconds > 0) {
      ShardClient first = clients.get(0);
      HistorySetting setting =
          new HistorySetting(
              ShardClient.TABLE, 1, 1, 1000 * historySeconds, HistorySetting.NOT_YET);
      first.node.env().execute(() -> first.store.setHistory(setting, newest -> room.release()));
      room.acquire();
    }
  }

  /** At a given rate, a write that had to wait for room counts from when it was due. */
  private void offer() {
    Semaphore room = new Semaphore(open);
    long startNanos = System.nanoTime();
    long sent = 0;
    for (long tick = 0; running; tick++) {
      LockSupport.parkNanos(startNanos + tick * MILLISECOND_NANOS - System.nanoTime());
      long nowNanos = System.nanoTime();
      long due = rate == 0 ? Long.MAX_VALUE : (nowNanos - startNanos) / 1000 * rate / 1_000_000;
      int each = (int) Math.min(due - sent, room.availablePermits()) / CLIENTS;
      long fromNanos = rate == 0 ? nowNanos : startNanos + sent * 1_000_000 / rate * 1000;
      room.acquireUninterruptibly(each * CLIENTS);
      sent += (long) each * CLIENTS;
      Runnable done =
          () -> {
            micros.recordValue((System.nanoTime() - fromNanos) / 1000);
            room.release();
          };
      clients.forEach(client -> client.node.env().execute(() -> write(client, each, done)));
    }
  }

  private static void write(ShardClient client, int count, Runnable done) {
    for (int i = 0; i < count; i++) {
      client.write(done);
    }
  }

  private void report(Processes processes) throws InterruptedException {
    long startNanos = System.nanoTime();
    double cpuSeconds = cpuSeconds(processes);
    for (int at = every; at <= seconds; at += every) {
      TimeUnit.NANOSECONDS.sleep(startNanos + TimeUnit.SECONDS.toNanos(at) - System.nanoTime());
      Histogram times = micros.getIntervalHistogram();
      double cpuBefore = cpuSeconds;
      cpuSeconds = cpuSeconds(processes);
      System.out.printf(
          "%5d s  %,9d writes/s  p50 %.1f  p99 %.1f  most %.0f ms  %.1f us of the servers' CPU%n",
          at,
          times.getTotalCount() / every,
          times.getValueAtPercentile(50) / 1e3,
          times.getValueAtPercentile(99) / 1e3,
          times.getMaxValue() / 1e3,
          (cpuSeconds - cpuBefore) * 1e6 / Math.max(1, times.getTotalCount()));
    }
  }

  private static double cpuSeconds(Processes processes) {
    Map<String, Double> seconds = Usage.cpuSeconds(processes);
    return Stream.of("store", "gateway", "postgres")
        .mapToDouble(kind -> seconds.getOrDefault(kind, 0.0))
        .sum();
  }
}
