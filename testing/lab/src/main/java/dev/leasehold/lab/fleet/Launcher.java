package dev.leasehold.lab.fleet;

import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.MemberProcess;
import dev.leasehold.lab.member.Order;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.member.Worker;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Processes;
import dev.leasehold.lab.process.Sampler;
import dev.leasehold.lab.process.Threads;
import dev.leasehold.lab.process.TunedJvm;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Starts one host's members, and the helpers that load the keys and read them back. */
public final class Launcher {
  /** Leaves each host this many numbers for its processes. */
  private static final int PROCESSES_PER_HOST = 1 << 16;

  /** Leaves room for the keys at which hosts meet. */
  private static final int KEYS_BEFORE_REHEARSAL = 1 << 17;

  private static final int HELPER_WINDOW = 2048;
  private static final int LEAST_HELPER_KEYS = 20_000;
  private static final long MOST_HELPER_KEYS = 125_000;

  private final Processes processes;
  private final World world;
  private final Host host;
  private final Setup setup;
  private final Path records;
  private final AtomicInteger processNumbers;

  public Launcher(Processes processes, World world, Host host, Setup setup, Path records) {
    this.processes = processes;
    this.world = world;
    this.host = host;
    this.setup = setup;
    this.records = records;
    processNumbers = new AtomicInteger(host.index() * PROCESSES_PER_HOST);
  }

  boolean isTuned() {
    return setup.tuned();
  }

  /** Returns the JVM options for a fleet with that many members on this host. */
  List<String> optionsFor(int members) throws IOException {
    long keysEach = world.firstExtra() / world.members();
    if (!setup.tuned()) {
      return JvmOptions.member(members, keysEach, setup.jvmOptions());
    }
    List<String> options = new ArrayList<>(TunedJvm.member(members, keysEach, setup.jvmOptions()));
    if (members > JvmOptions.LARGE_FLEET) {
      // One process loads the classes, and the others map them instead of each parsing its own.
      Path archive = processes.data().resolve("members.jsa");
      List<String> archiving = new ArrayList<>(options);
      archiving.add("-XX:ArchiveClassesAtExit=" + archive);
      MemberProcess first =
          new MemberProcess(
              processes,
              "class-archive",
              setup.build(),
              TunedJvm.outOfStep(archiving, 0),
              rehearsalSettings());
      first.connected().join();
      first.ask(Worker::rehearse).join();
      first.ask((Order.Plain) Worker::leave).join();
      MemberProcess.dismiss(List.of(first));
      options.add("-XX:SharedArchiveFile=" + archive);
    }
    return options;
  }

  MemberProcess start(String name, int member, List<String> options) throws IOException {
    return new MemberProcess(
        processes,
        name,
        setup.build(),
        TunedJvm.outOfStep(options, member),
        settings(member, setup.connector(), false));
  }

  /** The rehearsal has keys and records of its own, so that it is no part of any key's history. */
  private Worker.Settings rehearsalSettings() throws IOException {
    return new Worker.Settings(
        world.withMoreKeys(KEYS_BEFORE_REHEARSAL),
        0,
        processNumbers.incrementAndGet(),
        setup.connector(),
        Files.createDirectories(processes.data().resolve("rehearsal")).toString(),
        setup.audit(),
        false);
  }

  private Worker.Settings settings(int member, Connector connector, boolean helper) {
    return new Worker.Settings(
        world,
        member,
        processNumbers.incrementAndGet(),
        connector,
        records.toString(),
        setup.audit(),
        helper);
  }

  /** Loads this host's share of the keys through helpers, which release them and leave. */
  public Visit load() throws IOException {
    List<MemberProcess> loaders = startHelpers("loader-");
    int hosts = host.count();
    int step = hosts * loaders.size();
    List<CompletableFuture<Visit>> visits = new ArrayList<>();
    for (MemberProcess loader : loaders) {
      int first = host.index() + hosts * visits.size();
      visits.add(loader.ask(worker -> worker.load(first, step, HELPER_WINDOW)));
    }
    Visit all = Visit.sum(visits.stream().map(CompletableFuture::join).toList());
    loaders.stream()
        .map(loader -> loader.ask((Order.Plain) Worker::leave))
        .toList()
        .forEach(CompletableFuture::join);
    MemberProcess.dismiss(loaders);
    return all;
  }

  /**
   * Reads this host's share of the keys through helpers, which can only get them from the store.
   */
  public Visit readBack() throws IOException {
    List<MemberProcess> readers = startHelpers("reader-");
    int step = host.count() * readers.size();
    List<CompletableFuture<Visit>> visits = new ArrayList<>();
    for (MemberProcess reader : readers) {
      int first = host.index() + host.count() * visits.size();
      visits.add(reader.ask(worker -> worker.readBack(first, step, HELPER_WINDOW)));
    }
    Visit all = Visit.sum(visits.stream().map(CompletableFuture::join).toList());
    Child.kill(readers.stream().map(MemberProcess::child).toList());
    return all;
  }

  private List<MemberProcess> startHelpers(String prefix) throws IOException {
    int keys = world.keys() / host.count();
    int most = Math.min(Backend.MAX_LOADERS, Runtime.getRuntime().availableProcessors() / 2);
    int count = Math.max(1, Math.min(most / host.count(), keys / LEAST_HELPER_KEYS));
    List<String> options = JvmOptions.helper(count, Math.min(MOST_HELPER_KEYS, keys / count));
    Build build = setup.build();
    List<MemberProcess> helpers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      Worker.Settings settings = settings(i, setup.connector().forHelpers(), true);
      helpers.add(new MemberProcess(processes, prefix + i, build, options, settings));
    }
    return helpers;
  }

  Sampler newSampler() {
    return new Sampler(() -> Threads.ownersIn(processes));
  }
}
