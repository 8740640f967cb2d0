package dev.leasehold.audit.cluster;

import dev.leasehold.audit.check.Rule;
import dev.leasehold.audit.member.Member;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Request;
import dev.leasehold.localpostgres.Launcher;
import dev.leasehold.localpostgres.LocalPostgres;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The course of a run: load under faults, a write to every key, a last crash, and a last read. */
public final class Trial {
  private static final Duration SETTLE_LIMIT = Duration.ofSeconds(90);

  @Option(names = "--seconds", description = "How long the faults last.")
  int seconds = 60;

  @Option(names = "--members", description = "Member processes.")
  int members = 5;

  @Option(names = "--rate", description = "Calls a second, from all members together.")
  int rate = 5000;

  @Option(names = "--shards", description = "Shards of the bundled store; 0 for PostgreSQL.")
  int shards = 2;

  @Option(
      names = "--direct",
      description = "On PostgreSQL, members connect to it without gateways.")
  boolean direct;

  @Option(names = "--seed", description = "Draws the faults and the traffic.")
  long seed = 1;

  @Option(names = "--partitions", description = "Also drops packets. See docs/promises.md.")
  boolean partitions;

  private long lastNumber;

  private interface Task {
    void run() throws Exception;
  }

  /** Runs the processes, leaves their record in the run's folder, and stops them. */
  public void record(Run run) throws IOException, InterruptedException, ExecutionException {
    try (LocalPostgres postgres = shards == 0 ? startPostgres(run) : null) {
      record(run, postgres);
    }
  }

  private void record(Run run, @Nullable LocalPostgres postgres)
      throws IOException, InterruptedException, ExecutionException {
    SplittableRandom random = new SplittableRandom(seed);
    Network network = partitions ? new Network() : null;
    Servers servers = new Servers(run, shards, postgres == null || direct ? null : postgres.url());
    try (Fleet fleet =
        new Fleet(
            run,
            servers.coordinators(),
            postgres == null || !direct ? "" : postgres.url(),
            Math.max(2000, rate / 4),
            random.split())) {
      Faults faults = new Faults(run, servers, fleet, postgres, network);
      fleet.fill(members, rateEach());
      harm(faults, random);

      fleet.fill(members, rateEach());
      fleet.all().forEach(member -> member.tell(Member.QUIET));
      callEveryKey(run, fleet, Kind.COMMAND, Kind.PUT_IF_ABSENT);
      awaitAnswers(run, fleet);

      faults.killEverything();
      fleet.startSome(Math.min(members, 3), 0);
      callEveryKey(run, fleet, Kind.GET, Kind.SLOT_GET);
      faults.hideShard(random);
      servers.restore();
      awaitAnswers(run, fleet);
      probeLimits(run, fleet.all().get(0));
    } finally {
      Servers.kill(servers.all());
    }
  }

  private LocalPostgres startPostgres(Run run) throws IOException, InterruptedException {
    return LocalPostgres.start(
        run.folder().resolve("postgres"),
        2,
        List.of("max_connections = " + (100 + 4 * members)),
        Launcher.loggingTo(run.folder()));
  }

  private double rateEach() {
    return (double) rate / members;
  }

  private void harm(Faults faults, SplittableRandom random)
      throws InterruptedException, ExecutionException {
    long end = Call.nowMicros() + seconds * 1_000_000L;
    Fleet fleet = faults.fleet();
    SplittableRandom forMembers = random.split();
    SplittableRandom forServers = random.split();
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      List<Future<?>> loops =
          List.of(
              loop(threads, end, () -> 500, () -> fleet.startSome(members, rateEach())),
              loop(threads, end, () -> 10_000, () -> report(faults.run(), fleet)),
              loop(threads, end, gaps(forMembers), () -> faults.harmMembers(forMembers)),
              loop(threads, end, gaps(forServers), () -> faults.harmServers(forServers)));
      for (Future<?> loop : loops) {
        loop.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  private static LongSupplier gaps(RandomGenerator random) {
    return () -> random.nextLong(500, 10_000);
  }

  private static Future<?> loop(
      ExecutorService threads, long endMicros, LongSupplier gapMillis, Task task) {
    return threads.submit(
        () -> {
          while (true) {
            long leftMillis = Math.max(0, (endMicros - Call.nowMicros()) / 1000);
            long gap = gapMillis.getAsLong();
            Thread.sleep(Math.min(gap, leftMillis));
            if (gap >= leftMillis) {
              return null;
            }
            task.run();
          }
        });
  }

  private static void report(Run run, Fleet fleet) {
    run.note(String.format("%,d answered, %,d to retry", fleet.answered(), fleet.retries().size()));
  }

  private void callEveryKey(Run run, Fleet fleet, Kind onPurses, Kind onSlots) {
    run.note(onPurses + " on every key");
    for (int world = 0; world < Request.WORLDS; world++) {
      for (int key = 0; key < Request.PURSES; key++) {
        fleet.retries().add(request(onPurses, world, key));
      }
      for (int key = 0; key < Request.SLOTS; key++) {
        fleet.retries().add(request(onSlots, world, key));
      }
    }
  }

  private static void awaitAnswers(Run run, Fleet fleet)
      throws InterruptedException, ExecutionException {
    if (!fleet.awaitSettled(SETTLE_LIMIT)) {
      Retries open = fleet.retries();
      run.verdict().violation(Rule.STUCK, open.size() + " requests, such as", open.examples());
    }
  }

  private static void probeLimits(Run run, Child member) {
    run.note("trying the limits through " + member);
    member.tell(Member.PROBE);
    member.close();
    member.awaitEnd();
  }

  private Request request(Kind kind, int world, int key) {
    Request request = new Request(++lastNumber, kind, world, new int[] {key}, 0, Request.NO_ID);
    return kind.isWrite() ? request.withNewId() : request;
  }
}
