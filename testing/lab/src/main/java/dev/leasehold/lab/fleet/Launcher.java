package dev.leasehold.lab.fleet;

import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.MemberProcess;
import dev.leasehold.lab.member.Order;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.member.Worker;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Starts the members' processes of one host. */
public final class Launcher {
  /** Leaves each host this many numbers for its processes. */
  private static final int PROCESSES_PER_HOST = 1 << 16;

  private static final int MAX_READERS = 8;
  private static final int READ_BACK_WINDOW = 2048;
  private static final long READER_KEYS = 250_000;

  private final Processes processes;
  private final World world;
  private final Connector connector;
  private final Path records;
  private final boolean audit;
  private final List<String> extraOptions;
  private final AtomicInteger processNumbers;

  public Launcher(
      Processes processes,
      World world,
      Host host,
      Connector connector,
      Path records,
      boolean audit,
      List<String> extraOptions) {
    this.processes = processes;
    this.world = world;
    this.connector = connector;
    this.records = records;
    this.audit = audit;
    this.extraOptions = extraOptions;
    processNumbers = new AtomicInteger(host.index() * PROCESSES_PER_HOST);
  }

  /** Returns the JVM options for a fleet with that many members on this host. */
  List<String> optionsFor(int members) throws IOException {
    List<String> options =
        new ArrayList<>(JvmOptions.member(members, world.keys() / world.members(), extraOptions));
    if (members > JvmOptions.LARGE_FLEET) {
      // One process loads the classes, and the others map them instead of each parsing its own.
      Path archive = processes.data().resolve("members.jsa");
      List<String> archiving = new ArrayList<>(options);
      archiving.add("-XX:ArchiveClassesAtExit=" + archive);
      MemberProcess first = start("class-archive", 0, 1, archiving);
      first.connected().join();
      first.ask(Worker::rehearse).join();
      first.ask((Order.Plain) Worker::leave).join();
      MemberProcess.dismiss(List.of(first));
      options.add("-XX:SharedArchiveFile=" + archive);
    }
    return options;
  }

  MemberProcess start(String name, int member, int members, List<String> options)
      throws IOException {
    Worker.Settings settings =
        new Worker.Settings(
            world,
            member,
            members,
            processNumbers.incrementAndGet(),
            connector,
            records.toString(),
            audit);
    return new MemberProcess(processes, name, JvmOptions.outOfStep(options, member), settings);
  }

  /** Reads every key through fresh members, which can only get it from the store. */
  public Visit readBack() throws IOException {
    int cores = Runtime.getRuntime().availableProcessors();
    int count = Math.max(1, Math.min(Math.min(MAX_READERS, cores / 2), world.keys() / 20_000));
    long keysEach = Math.min(READER_KEYS, world.keys() / count);
    List<String> options = JvmOptions.member(count, keysEach, extraOptions);
    List<MemberProcess> readers = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      readers.add(start("reader-" + i, i, count, options));
    }
    List<CompletableFuture<Visit>> visits =
        readers.stream().map(r -> r.ask(w -> w.readBack(count, READ_BACK_WINDOW))).toList();
    Visit all = Visit.sum(visits.stream().map(CompletableFuture::join).toList());
    Child.kill(readers.stream().map(MemberProcess::child).toList());
    return all;
  }
}
