package dev.leasehold.lab.audit;

import dev.leasehold.audit.member.Member;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import dev.leasehold.lab.cluster.Access;
import dev.leasehold.lab.member.MemberProcess;
import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** The audit's members. Each has a seat, which a new process takes when the last one has ended. */
final class Players implements AutoCloseable {
  private static final int RETRY_TICK_MILLIS = 10;

  /** A start takes seconds of CPU, so hundreds at once would starve the members that serve. */
  private static final int MOST_STARTING =
      Math.max(8, Runtime.getRuntime().availableProcessors() / 2);

  private final Run run;
  private final List<String> cluster;
  private final List<String> tlsFiles;
  private final SplittableRandom random;
  private final Retries retries = new Retries();
  private final Map<Integer, Seated> seats = new ConcurrentHashMap<>();
  private final List<Future<?>> adoptions = new ArrayList<>();
  private final LongAdder answered = new LongAdder();
  private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(3);
  private final Processes launcher;
  private final Build build;
  private int processes;

  private record Seated(Player player, int process) {}

  @SuppressWarnings("FutureReturnValueIgnored") // if it fails, requests stay open and are reported
  Players(
      Run run,
      Processes launcher,
      Build build,
      Access access,
      int retriesPerSecond,
      SplittableRandom random) {
    this.run = run;
    this.launcher = launcher;
    this.build = build;
    this.random = random;
    cluster =
        List.of(
            run.records().toString(),
            access.coordinators(),
            Objects.requireNonNullElse(access.postgres(), ""));
    tlsFiles = access.tlsFiles();
    int batch = Math.max(1, retriesPerSecond * RETRY_TICK_MILLIS / 1000);
    SplittableRandom own = random.split();
    threads.scheduleWithFixedDelay(
        () -> sendRetries(batch, own), 0, RETRY_TICK_MILLIS, TimeUnit.MILLISECONDS);
  }

  Retries retries() {
    return retries;
  }

  long answered() {
    return answered.sum();
  }

  List<Player> all() {
    return seats.values().stream().map(Seated::player).toList();
  }

  /** Fills every seat, and waits until all are ready. */
  void fill(int members, double rateEach) throws IOException {
    while (!startSome(members, rateEach)) {
      all().stream().filter(Player::isStarting).findAny().ifPresent(Player::awaitReady);
    }
    all().forEach(Player::awaitReady);
  }

  /**
   * Starts processes in empty seats, and has others finish what the last ones left open. Returns
   * whether every seat is taken.
   */
  synchronized boolean startSome(int members, double rateEach) throws IOException {
    long room = MOST_STARTING - all().stream().filter(Player::isStarting).count();
    for (int seat = 0; seat < members; seat++) {
      Seated last = seats.get(seat);
      if (last == null || !last.player().isAlive()) {
        if (room-- <= 0) {
          return false;
        }
        if (last != null) {
          Records records = new Records(run.records());
          adoptions.add(threads.submit(() -> retries.adopt(records, last.process())));
        }
        seats.put(seat, start(seat, ++processes, rateEach));
      }
    }
    return true;
  }

  /** Waits until no request is open, and returns false if some still are after the limit. */
  synchronized boolean awaitSettled(Duration limit)
      throws InterruptedException, ExecutionException {
    for (Future<?> adoption : adoptions) {
      adoption.get();
    }
    long deadline = System.nanoTime() + limit.toNanos();
    while (retries.size() > 0 && System.nanoTime() < deadline) {
      Thread.sleep(100);
    }
    return retries.size() == 0;
  }

  private Seated start(int seat, int process, double rate) throws IOException {
    List<String> options =
        List.of(
            // One seat gets the optimizing compiler, whose reorderings can show a data race.
            "-XX:TieredStopAtLevel=" + (seat == 0 ? 4 : 1),
            "-XX:+UseSerialGC",
            "-Xms32m",
            "-Xmx512m",
            "-D" + Member.SESSIONS + "=" + build.isOwn(),
            "-D" + Member.UPGRADES + "=" + !build.equals(Build.OWN),
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS");
    List<String> arguments = new ArrayList<>(cluster);
    arguments.addAll(List.of("" + seat, "" + process, "" + random.nextLong(), "" + rate));
    arguments.addAll(tlsFiles);
    List<String> command = build.java(options, Member.class, arguments);
    Child child =
        launcher.start(MemberProcess.KIND, "member-" + process, new ProcessBuilder(command));
    return new Seated(new Player(child, run, this::hear), process);
  }

  private void hear(String line) {
    String rest = line.substring(line.indexOf(' ') + 1);
    if (line.startsWith(Member.RETRY)) {
      retries.add(Request.parse(rest));
    } else if (line.startsWith(Member.SETTLED)) {
      retries.settle(Long.parseLong(rest));
    } else if (line.startsWith(Member.ANSWERED)) {
      answered.add(Long.parseLong(rest));
    }
  }

  private void sendRetries(int most, RandomGenerator own) {
    List<Player> serving = all().stream().filter(Player::isServing).toList();
    for (int i = 0; i < most && !serving.isEmpty(); i++) {
      retries
          .next()
          .ifPresent(request -> serving.get(own.nextInt(serving.size())).tell("" + request));
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    Player.kill(all());
  }
}
