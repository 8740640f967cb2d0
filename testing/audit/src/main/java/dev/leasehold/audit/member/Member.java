package dev.leasehold.audit.member;

import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.MovePolicy;
import dev.leasehold.Security;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import dev.leasehold.postgres.PostgresStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A game service's process. It makes calls of its own at a steady rate, and those that it reads
 * from standard input. When that ends, it closes with its calls still in flight.
 */
public final class Member {
  /** Lines on standard output start with one of these. */
  public static final String READY = "ready";

  public static final String RETRY = "retry ";
  public static final String SETTLED = "settled ";
  public static final String ANSWERED = "answered ";

  /** The line on standard input that ends the member's own calls. */
  public static final String QUIET = "quiet";

  /** The line on standard input that has it run the probes, and exit if one fails. */
  public static final String PROBE = "probe";

  /** The line on standard input that has it make thousands of calls at once. */
  public static final String FLOOD = "flood";

  /** The system property that has it make calls on keys that expire. */
  public static final String SESSIONS = "audit.sessions";

  /** The one that says that the run began on other jars. */
  public static final String UPGRADES = "audit.upgrades";

  private static final int FLOOD_CALLS = 8000;
  private static final int MOST_IN_FLIGHT = 2000;
  private static final int BLOCKING_THREADS = 2;
  private static final long TICK_MILLIS = 2;
  private static final long SESSION_TICK_MILLIS = 4;

  private final Client client;
  private final Traffic traffic;

  /** Held for writing from just before the close, so that no call is made on a closed member. */
  private final ReentrantReadWriteLock open = new ReentrantReadWriteLock();

  private volatile boolean quiet;

  private Member(Client client, Traffic traffic) {
    this.client = client;
    this.traffic = traffic;
  }

  /**
   * Takes: records, coordinators, JDBC URL or nothing, seat, process, seed, calls a second, and for
   * TLS a certificate, a key and an authority.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace(System.err);
          Runtime.getRuntime().halt(1);
        });
    int process = Integer.parseInt(args[4]);
    SplittableRandom random = new SplittableRandom(Long.parseLong(args[5]));
    Freezes freezes = new Freezes();
    repeat(Freezes.TICK_MILLIS, freezes::totalMicros);
    Client client;
    LeaseholdBuilder settings = settings(args[1], args[2], random);
    if (args.length > 7) {
      settings.security(Security.pem(Path.of(args[7]), Path.of(args[8]), Path.of(args[9])));
    }
    try (Leasehold leasehold = settings.start()) {
      client = new Client(new Api(leasehold), new Records(Path.of(args[0])), freezes, process);
      Member member = new Member(client, new Traffic(Integer.parseInt(args[3]), process));
      System.out.println(READY);
      SplittableRandom forFloods = random.split();
      member.play(Double.parseDouble(args[6]), random);
      if (Boolean.getBoolean(SESSIONS) && Double.parseDouble(args[6]) > 0) {
        member.visit(new Sessions(leasehold, Path.of(args[0]), process), forFloods.split());
      }
      member.obey(leasehold, settings, forFloods);
    }
    for (int waits = 0; client.inFlight() > 0; waits++) {
      if (waits == 200) {
        throw new AssertionError(client.inFlight() + " calls never ended");
      }
      Thread.sleep(50);
    }
  }

  /** Members differ, as in a fleet of several services and builds. */
  private static LeaseholdBuilder settings(
      String coordinators, String url, RandomGenerator random) {
    LeaseholdBuilder builder =
        Leasehold.builder().coordinators(coordinators).startTimeout(Duration.ofMinutes(5));
    if (!url.isEmpty()) {
      builder.store(PostgresStore.at(url));
    }
    if (random.nextInt(6) > 0) {
      builder.register(
          Game.TOUCH, Game.PAY, Game.THROW, Game.MARKET, Game.SNAPSHOT, Sessions.RENEW);
    }
    if (random.nextInt(5) == 0) {
      builder.maxMemoryBytes(1 << 20);
    } else if (random.nextInt(3) > 0) {
      // With more room, a member keeps so few keys as objects and packs none into arrays.
      builder.maxMemoryBytes(48 << 20);
    }
    if (random.nextInt(8) == 0) {
      builder.movePolicy(random.nextBoolean() ? MovePolicy.ALWAYS_MOVE : MovePolicy.NEVER_MOVE);
    }
    if (random.nextInt(8) == 0) {
      builder.maxInFlight(1000);
    }
    return builder;
  }

  private void play(double rate, SplittableRandom random) {
    if (rate == 0) {
      return;
    }
    long tickMillis = Math.max(TICK_MILLIS, (long) (1000 / rate));
    for (int i = 0; i < BLOCKING_THREADS; i++) {
      SplittableRandom own = random.split();
      repeat(tickMillis * 5, () -> playOne(() -> traffic.next(own), true));
    }
    Crowd crowd = new Crowd(traffic, rate, random.split());
    repeat(0, () -> crowd.next().forEach(request -> playOne(() -> request, false)));
    long began = Call.nowMicros();
    long[] made = {0};
    repeat(
        tickMillis,
        () -> {
          long due = (long) ((Call.nowMicros() - began) * rate / 1e6);
          // After a pause it calls at once, but makes up for 50 ms at most.
          for (long i = Math.max(made[0], due - 1 - (long) (rate / 20)); i < due; i++) {
            playOne(() -> traffic.next(random), false);
          }
          made[0] = due;
        });
    repeat(1000, () -> System.out.println(ANSWERED + client.takeAnswered()));
  }

  private void visit(Sessions sessions, RandomGenerator random) {
    repeat(
        SESSION_TICK_MILLIS,
        () -> {
          if (!quiet) {
            sessions.visit(random);
          }
        });
  }

  private void playOne(Supplier<Request> request, boolean blocking) {
    open.readLock().lock();
    try {
      if (!quiet && client.inFlight() < MOST_IN_FLIGHT) {
        client.call(Client.sometimesRepeated(request.get()), blocking, traffic::learn);
      }
    } finally {
      open.readLock().unlock();
    }
  }

  @SuppressWarnings("LockNotBeforeTry") // it is never unlocked
  private void obey(Leasehold leasehold, LeaseholdBuilder settings, RandomGenerator random)
      throws IOException {
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      if (line.equals(QUIET)) {
        quiet = true;
      } else if (line.equals(PROBE)) {
        new LimitProbe(leasehold).run();
        FieldProbe.run(leasehold, settings);
        if (Boolean.getBoolean(SESSIONS)) {
          Sessions.awaitSweep(leasehold, settings);
        }
      } else if (line.equals(FLOOD)) {
        for (int i = 0; i < FLOOD_CALLS; i++) {
          client.call(traffic.next(random), false, traffic::learn);
        }
      } else {
        client.call(Request.parse(line), false, Member::reportIfSettled);
      }
    }
    open.writeLock().lock();
  }

  private static void reportIfSettled(Call call) {
    if (call.outcome().isAnswer() || call.outcome() == Outcome.ALREADY_APPLIED) {
      System.out.println(SETTLED + call.request().number());
    }
  }

  private static void repeat(long pauseMillis, Runnable task) {
    Thread thread =
        new Thread(
            () -> {
              while (!Thread.interrupted()) {
                task.run();
                LockSupport.parkNanos(pauseMillis * 1_000_000);
              }
            });
    thread.setDaemon(true);
    thread.start();
  }
}
