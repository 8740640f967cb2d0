package dev.leasehold.server.replication;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the log alone. Run one process for each replica; whichever leads proposes entries at a
 * fixed rate and prints, for each five seconds, latency from when an entry was due, and its CPU.
 *
 * <p>Arguments: own address, all addresses, folder, entries a second, bytes in an entry.
 */
public final class LogBench {
  private static final int WINDOW_SECONDS = 5;

  private LogBench() {}

  public static void main(String[] args) throws Exception {
    CompletableFuture<NumbersRole> created = new CompletableFuture<>();
    Replica.<CompletableFuture<Boolean>>start(
            new ReplicaSettings(
                "bench",
                Address.parse(args[0]),
                Address.parseList(args[1]),
                null,
                Path.of(args[2])),
            new Network("bench", 1, Security.loopbackOnly(), null),
            new NoMemory(),
            (tag, in) -> null,
            (env, log) -> {
              created.complete(new NumbersRole(env, log));
              return created.join();
            },
            failure -> System.out.println("failed " + failure))
        .ready()
        .join();
    System.out.println("ready " + System.currentTimeMillis());
    NumbersRole role = created.join();
    int rate = Integer.parseInt(args[3]);
    while (true) {
      if (role.leading && role.add(0, Long.BYTES).join()) {
        System.out.println("committed " + System.currentTimeMillis());
      }
      window(role, rate, Integer.parseInt(args[4]));
    }
  }

  private static void window(NumbersRole role, int rate, int entryBytes) {
    boolean leading = role.leading;
    Duration cpuBefore = cpu();
    long start = System.nanoTime();
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    for (int i = 0; i < rate * WINDOW_SECONDS && role.leading == leading; i += leading ? 1 : 10) {
      long due = start + i * 1_000_000_000L / rate;
      LockSupport.parkNanos(due - System.nanoTime());
      if (leading) {
        latencies.add(role.add(i, entryBytes).thenApply(applied -> System.nanoTime() - due));
      }
    }
    double[] millis = latencies.stream().mapToDouble(l -> l.join() / 1e6).sorted().toArray();
    double cores = cpu().minus(cpuBefore).toNanos() / (double) (System.nanoTime() - start);
    int n = millis.length;
    System.out.printf(
        Locale.ROOT,
        n == 0 ? "cores %.2f%n" : "cores %.2f p50 %.2f p99 %.2f max %.1f%n",
        n == 0
            ? new Object[] {cores}
            : new Object[] {cores, millis[n / 2], millis[n * 99 / 100], millis[n - 1]});
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
  }
}
