package dev.leasehold.lab.audit;

import dev.leasehold.audit.check.Rule;
import dev.leasehold.audit.member.Member;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Request;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ClusterOptions;
import dev.leasehold.lab.fault.Fault;
import dev.leasehold.lab.fault.Injector;
import dev.leasehold.lab.fault.Network;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The course of a run: load under faults, a write to every key, a last crash, and a last read. */
final class Trial {
  private static final int TURN_MILLIS = 500;
  private static final int TURNS_PER_REPORT = 20;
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

  @Option(names = "--tls", description = "Uses mutual TLS on every link of Leasehold's.")
  boolean tls;

  @Option(names = "--seed", description = "Draws the faults and the traffic.")
  long seed = 1;

  @Option(names = "--partitions", description = "Also drops packets. See docs/internals/lab.md.")
  boolean partitions;

  @Option(
      names = "--upgrade-from",
      paramLabel = "FOLDER",
      description =
          "Starts on the jars of another checkout, and upgrades to this build. It rolls if it can.")
  @Nullable Path upgradeFrom;

  private long lastNumber;

  /** Runs the processes, leaves their record in the run's folder, and stops them. */
  void record(Run run) throws IOException, InterruptedException, ExecutionException {
    if (partitions) {
      Network.requireOwnNamespace();
    }
    Build build = upgradeFrom == null ? Build.OWN : Build.at(upgradeFrom);
    ClusterOptions shape = ClusterOptions.restarting(shards, direct, tls);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (Processes processes = new Processes(run.folder(), List.of());
        Cluster cluster =
            new Cluster(processes, shape, build, false, Ports::reserve, 2 * members, null);
        Players players =
            new Players(
                run,
                processes,
                build,
                cluster.access(),
                Math.max(2000, rate / 4),
                new SplittableRandom(seed))) {
      Injector faults =
          new Injector(
              cluster, new PlayerFaults(run, players, members, partitions), null, run::note);
      Random random = new Random(State.tag(seed));
      players.fill(members, rateEach());
      Future<?> harm = threads.submit(() -> harm(faults, random));
      for (int turn = 1; !harm.isDone(); turn++) {
        Thread.sleep(TURN_MILLIS);
        cluster.checkRunning();
        players.startSome(members, rateEach());
        if (turn % TURNS_PER_REPORT == 0) {
          report(run, players);
        }
      }
      harm.get();

      players.fill(members, rateEach());
      players.all().forEach(member -> member.tell(Member.QUIET));
      callEveryKey(run, players, Kind.COMMAND, Kind.PUT_IF_ABSENT);
      awaitAnswers(run, players);

      // New members hold nothing, so they ask the shard while its disks are hidden.
      faults.inflict(Fault.KILL_ALL, false, random);
      players.startSome(Math.min(members, 3), 0);
      callEveryKey(run, players, Kind.GET, Kind.SLOT_GET);
      faults.inflict(Fault.HIDE_SHARD, false, random);
      awaitAnswers(run, players);
      probeLimits(run, players.all().get(0));
      cluster.checkRunning();
    } finally {
      threads.shutdownNow();
    }
  }

  private double rateEach() {
    return (double) rate / members;
  }

  private boolean harm(Injector faults, Random random)
      throws InterruptedException, ExecutionException {
    long endMicros = Call.nowMicros() + seconds * 1_000_000L;
    Set<Fault> deck = Fault.mixed();
    deck.add(Fault.HIDE_SHARD);
    // It is made inside the members, and these use only the public API.
    deck.remove(Fault.SLOW_STORE);
    if (partitions) {
      deck.add(Fault.DROP_PACKETS);
    }
    if (upgradeFrom != null) {
      faults.startUpgrade(random.nextLong());
    }
    faults.mix(deck, () -> Call.nowMicros() < endMicros, random);
    return true;
  }

  private static void report(Run run, Players players) {
    run.note(
        String.format("%,d answered, %,d to retry", players.answered(), players.retries().size()));
  }

  private void callEveryKey(Run run, Players players, Kind onPurses, Kind onSlots) {
    run.note(onPurses + " on every key");
    for (int world = 0; world < Request.WORLDS; world++) {
      for (int key = 0; key < Request.PURSES; key++) {
        players.retries().add(request(onPurses, world, key));
      }
      for (int key = 0; key < Request.SLOTS; key++) {
        players.retries().add(request(onSlots, world, key));
      }
    }
  }

  private static void awaitAnswers(Run run, Players players)
      throws InterruptedException, ExecutionException {
    if (!players.awaitSettled(SETTLE_LIMIT)) {
      Retries open = players.retries();
      run.verdict().violation(Rule.STUCK, open.size() + " requests, such as", open.examples());
    }
  }

  private static void probeLimits(Run run, Player member) {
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
