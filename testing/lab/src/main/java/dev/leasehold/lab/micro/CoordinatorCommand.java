package dev.leasehold.lab.micro;

import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.Usage;
import dev.leasehold.processes.Ports;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lab coordinator}: real coordinator processes, and members that are threads of the lab. */
@CommandLine.Command(
    name = "coordinator",
    description = "Measures the coordinator alone: grants, look-ups, idle CPU and takeover.")
public final class CoordinatorCommand implements Callable<Integer> {
  /** Requests in flight from the whole fleet. */
  private static final int WINDOW = 8192;

  private static final int MEMBERS_PER_KILLED = 10;
  private static final int PATIENCE_SECONDS = 120;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Option(names = "--members", paramLabel = "N", description = "Default: 16.")
  int members = 16;

  @Option(names = "--keys", paramLabel = "N", description = "Default: 2000000.")
  int keys = 2_000_000;

  @Option(names = "--idle-seconds", paramLabel = "N", description = "Default: 20.")
  int idleSeconds = 20;

  private final List<BareMember> fleet = new ArrayList<>();

  @Override
  public Integer call()
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    if (members < 2 || keys < members || idleSeconds < 1) {
      throw new IllegalArgumentException(
          "--members must be at least 2, --keys at least --members, and --idle-seconds at least 1");
    }
    Path folder = Files.createTempDirectory("leasehold-coordinator");
    try (Processes processes = new Processes(folder, List.of(folder));
        Cluster servers =
            new Cluster(processes, cluster, Build.OWN, false, Ports::reserve, members, null)) {
      for (int i = 0; i < members; i++) {
        fleet.add(
            new BareMember(servers.file().coordinators(), servers.file().protection().load()));
      }
      seconds(0, member -> fleet.get(member).joined);
      grantAndLookUp(processes);
      idle(processes);
      takeOver();
    } finally {
      fleet.forEach(BareMember::kill);
    }
    return 0;
  }

  private void grantAndLookUp(Processes processes)
      throws InterruptedException, ExecutionException, TimeoutException {
    int window = Math.max(1, WINDOW / members);
    int each = keys / members;
    rate(
        processes,
        "grants",
        each * members,
        m -> fleet.get(m).acquire(each, window, i -> key(m, i), i -> Terms.PLAIN));
    rate(
        processes,
        "look-ups",
        2 * each * members,
        m -> {
          SplittableRandom random = new SplittableRandom(m);
          IntFunction<Key> others =
              i -> key((m + random.nextInt(1, members)) % members, random.nextInt(each));
          return fleet.get(m).acquire(2 * each, window, others, i -> Terms.PLAIN);
        });
  }

  private void rate(
      Processes processes, String name, int count, IntFunction<CompletableFuture<?>> work)
      throws InterruptedException, ExecutionException, TimeoutException {
    double cpuBefore = cpuSeconds(processes);
    double seconds = seconds(0, work);
    double cpuMicros = (cpuSeconds(processes) - cpuBefore) * 1e6 / count;
    System.out.printf(
        "%-10s %,.0f/s, each %.2f us of CPU in all replicas%n", name, count / seconds, cpuMicros);
  }

  private static double cpuSeconds(Processes processes) {
    return Usage.cpuSeconds(processes).getOrDefault("coordinator", 0.0);
  }

  private void idle(Processes processes) throws InterruptedException {
    // First the compiler and the snapshots that the load set off must finish.
    TimeUnit.SECONDS.sleep(idleSeconds);
    double before = cpuSeconds(processes);
    TimeUnit.SECONDS.sleep(idleSeconds);
    double used = cpuSeconds(processes) - before;
    System.out.printf("idle CPU   %.3f cores, all replicas%n", used / idleSeconds);
  }

  /** Kills a tenth of the members. The others wait for all of their keys, a share each. */
  private void takeOver() throws InterruptedException, ExecutionException, TimeoutException {
    int killed = Math.max(1, members / MEMBERS_PER_KILLED);
    int survivors = members - killed;
    int each = killed * (keys / members) / survivors;
    long start = System.nanoTime();
    fleet.subList(0, killed).parallelStream().forEach(BareMember::kill);
    seconds(
        killed,
        m -> {
          int first = (m - killed) * each;
          return fleet
              .get(m)
              .acquire(
                  each,
                  each,
                  i -> key((first + i) % killed, (first + i) / killed),
                  i -> new Terms(0, 0, fleet.get((first + i) % killed).joined.join().id()));
        });
    System.out.printf(
        "takeover   %,d keys of %d killed members granted after %.2f s%n",
        each * survivors, killed, (System.nanoTime() - start) / 1e9);
  }

  /** Starts some work on each member from the given one on, and returns how long it all took. */
  private double seconds(int firstMember, IntFunction<CompletableFuture<?>> work)
      throws InterruptedException, ExecutionException, TimeoutException {
    long start = System.nanoTime();
    CompletableFuture.allOf(
            IntStream.range(firstMember, members)
                .mapToObj(work)
                .toArray(CompletableFuture<?>[]::new))
        .get(PATIENCE_SECONDS, TimeUnit.SECONDS);
    return (System.nanoTime() - start) / 1e9;
  }

  private Key key(int owner, int index) {
    return new Key("inventory", "player-" + (index * members + owner));
  }
}
