package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.ConsumedChanges;
import dev.leasehold.lab.cluster.KeptHistory;
import dev.leasehold.lab.cluster.Ladder;
import dev.leasehold.lab.cluster.TimerChains;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.fleet.Launcher;
import dev.leasehold.lab.fleet.Setup;
import dev.leasehold.lab.history.Checker;
import dev.leasehold.lab.history.KeptWrite;
import dev.leasehold.lab.history.KeptWrites;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.Verdict;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Figures;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.MemberProcess;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.peers.Peers;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Servers, members and records on this machine, from their start to the checks and the clean-up.
 */
final class LocalRun implements AutoCloseable {
  private static final DateTimeFormatter FOLDER_NAME = DateTimeFormatter.ofPattern("MMdd-HHmmss-");

  private final LocalOptions options;
  private final World world;
  private final Build build;
  private final boolean faulty;
  private final long expectedOperations;
  private final Consumer<String> say;
  private final Path folder;
  private final Path records;
  private final Processes processes;
  private @Nullable Cluster cluster;
  private @Nullable Launcher launcher;
  private @Nullable Fleet fleet;
  private @Nullable ConsumedChanges changes;
  private @Nullable Ladder ladder;
  private boolean passed;

  LocalRun(LocalOptions options, boolean faulty, long expectedOperations, Consumer<String> say)
      throws IOException {
    this.options = options;
    this.faulty = faulty;
    this.expectedOperations = expectedOperations;
    this.say = say;
    world = options.load.world(expectedOperations);
    if (options.backend.equals(LocalOptions.FLOOR) && world.workload().hasTransfers()) {
      throw new IllegalArgumentException(
          "The floor has no transfers, so it cannot run " + world.workload());
    }
    if ((options.load.history || options.feed || options.timers || options.indexes)
        && !options.backend.equals(LocalOptions.LEASEHOLD)) {
      throw new IllegalArgumentException(
          "--history, --feed, --timers and --indexes work only with --backend leasehold");
    }
    if (options.load.stored != null
        && Set.of(LocalOptions.FLOOR, "hazelcast").contains(options.backend)) {
      throw new IllegalArgumentException(
          "--stored needs a store, and the members of " + options.backend + " hold every key");
    }
    build = options.build == null ? Build.OWN : Build.at(options.build);
    String time = FOLDER_NAME.format(LocalDateTime.now(ZoneId.systemDefault()));
    folder =
        Files.createDirectory(
            Files.createDirectories(options.folder.toAbsolutePath())
                .resolve(time + ProcessHandle.current().pid()));
    records = Recorder.newFolder(expectedOperations + 2L * world.keys());
    processes = new Processes(folder, List.of(folder.resolve("data"), records));
  }

  void markZones() {
    processes.markZones();
  }

  /** Starts the servers and the members, and loads the keys. */
  Driver start() throws IOException, InterruptedException {
    if (options.serverWeight) {
      processes.lowerWeightOf(MemberProcess.KIND);
      say.accept("the servers have more CPU weight than the members");
    }
    processes.addRoundTrip(options.roundTripMillis);
    List<String> jvmOptions = new ArrayList<>();
    Connector connector;
    Backend.Provider peer = null;
    if (options.backend.equals(LocalOptions.LEASEHOLD)) {
      cluster =
          new Cluster(
              processes,
              options.cluster,
              build,
              options.load.tuned,
              Ports::reserve,
              world.members(),
              faulty ? records : null);
      say.accept("started " + cluster.servers().size() + " servers");
      connector = options.load.connector(cluster.access());
    } else {
      peer = Peers.provider(options.backend);
      connector = new PeerConnector(options.backend, peer.startServers(processes, world.members()));
      say.accept("started the servers of " + options.backend);
      jvmOptions.addAll(peer.memberJvmOptions());
    }
    jvmOptions.addAll(options.load.jvmOptions);
    if (options.timers) {
      jvmOptions.add(TimerChains.JVM_OPTION);
    }
    Owners owners = new Owners(records, world.keys());
    Setup setup = new Setup(connector, build, options.load.tuned, faulty, jvmOptions);
    launcher = new Launcher(processes, world, Host.ONLY, setup, records);
    fleet =
        Driver.startFleet(
            world,
            Host.ONLY,
            launcher,
            options.load.tuned || (peer != null && peer.isEmbedded()),
            say);
    if (options.load.history) {
      try (KeptHistory history = openHistory()) {
        history.turnOn();
      }
    }
    if (options.feed) {
      changes =
          new ConsumedChanges(
              Objects.requireNonNull(cluster).access(), options.load.values, faulty);
    }
    Driver driver = new Driver(fleet, processes, cluster, owners, say);
    if (peer == null) {
      Objects.requireNonNull(cluster).settle(expectedOperations);
    } else {
      peer.settle(expectedOperations);
    }
    syncFiles(processes.data());
    say.accept("synced the servers' files");
    if (options.timers) {
      TimerChains.start(Objects.requireNonNull(cluster).access());
    }
    if (options.indexes) {
      ladder = new Ladder(Objects.requireNonNull(cluster).access());
    }
    fleet.begin(System.nanoTime());
    return driver;
  }

  /**
   * The system would write what loading has left in its cache later, and hold up measured syncs.
   */
  private static void syncFiles(Path path) throws IOException {
    try {
      if (Files.isDirectory(path)) {
        for (Path each : Folders.list(path)) {
          syncFiles(each);
        }
      } else if (Files.isRegularFile(path)) {
        Folders.sync(path);
      }
    } catch (NoSuchFileException deleted) {
      // The servers are running, and a file that they have deleted needs no sync.
    }
  }

  void printSlowCalls(Span span) {
    if (cluster != null && build.equals(Build.OWN)) {
      SlowCalls.print(cluster.path(), span);
    }
  }

  /** Has the run fail, once it has been checked, if nearly all of a span's calls did. */
  void requireAnswers(Figures figures) {
    figures.collapse().ifPresent(Objects.requireNonNull(fleet).tally()::missedBar);
  }

  /** Shows that every key serves, reads each back from the store, and checks every operation. */
  Findings check() throws IOException {
    Fleet members = Objects.requireNonNull(fleet);
    long unserved = 0;
    if (faulty) {
      say.accept("writing to every key");
      unserved = members.touchEveryKey().unserved();
    }
    Visit readBack;
    if (cluster == null) {
      readBack = members.readBack();
    } else {
      say.accept("killing the members, and reading every key from the store through new ones");
      members.end(!options.load.jvmOptions.isEmpty());
      readBack = Objects.requireNonNull(launcher).readBack();
      cluster.checkRunning();
    }
    say.accept("checking");
    Verdict verdict = Checker.check(records, world.keys(), Duration.ZERO);
    if (options.load.history) {
      try (KeptHistory history = openHistory()) {
        compare("The keys' histories", history::of, members);
      }
    }
    if (changes != null) {
      say.accept(changes.finish());
      compare("The feed", changes::of, members);
    }
    if (options.timers) {
      TimerChains.Findings chains = TimerChains.finish(Objects.requireNonNull(cluster).access());
      say.accept(chains.report());
      if (!chains.broken().isEmpty()) {
        members.tally().missedBar(chains.report());
      }
    }
    if (ladder != null) {
      if (!ladder.finish()) {
        members.tally().missedBar(ladder.report());
      }
      say.accept(ladder.report());
    }
    Findings findings =
        new Findings(
            verdict, Math.max(unserved, readBack.unserved()), members.tally().missedBars());
    passed = findings.passed();
    return findings;
  }

  private KeptHistory openHistory() {
    return new KeptHistory(Objects.requireNonNull(cluster).access(), options.load.values);
  }

  private void compare(String source, IntFunction<List<KeptWrite>> writes, Fleet members) {
    Verdict verdict = KeptWrites.check(records, world.keys(), writes);
    String report = source + ": " + verdict.report();
    say.accept(report);
    if (verdict.violations() > 0) {
      members.tally().missedBar(report);
    }
  }

  @Override
  public void close() throws IOException {
    try (processes) {
      if (changes != null) {
        changes.close();
      }
      if (ladder != null) {
        ladder.close();
      }
      if (cluster != null) {
        cluster.close();
      }
      if (options.keep) {
        Folders.copy(records, folder.resolve("records"));
      }
    }
    if (passed && !options.keep) {
      Folders.delete(folder);
    } else {
      System.err.println("The logs are in " + folder.resolve("logs"));
    }
  }
}
