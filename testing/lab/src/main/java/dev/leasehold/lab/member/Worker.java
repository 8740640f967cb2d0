package dev.leasehold.lab.member;

import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.TenureRecorder;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.QuietTraffic;
import dev.leasehold.lab.load.Retrying;
import dev.leasehold.lab.load.Traffic;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.load.Write;
import dev.leasehold.lab.measure.Meter;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Timeline;
import java.io.IOException;
import java.io.Serializable;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that the lab can have a member do, in that member's process. */
public final class Worker {
  /** How long the players of a failed member take to arrive, from the first to the last. */
  private static final long RECONNECT_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private static final long DRAIN_NANOS = TimeUnit.SECONDS.toNanos(15);
  private static final int POLL_MILLIS = 10;
  private static final double SPARE_RECORDS = 1.05;
  private static final int WARM_UP_KEYS = 200;

  /**
   * What a member is told at its start.
   *
   * @param member its place among those that connect together
   * @param processNumber differs for every process of a run, on every host
   * @param audit whether it records when it served each key
   * @param helper whether it only loads keys or reads them back, and so is nobody's owner
   */
  public record Settings(
      World world,
      int member,
      int processNumber,
      Connector connector,
      String records,
      boolean audit,
      boolean helper)
      implements Serializable {}

  /** What has happened since the last report. */
  public record Report(
      List<Timeline.Slice> latencies, Map<String, Long> counters, List<Repeat> repeats)
      implements Serializable {}

  private final World world;
  private final int member;
  private final int processNumber;
  private final Backend backend;
  private final Owners owners;
  private final Meter meter = new Meter();
  private final Recorder recorder;
  private final Caller caller;
  private Map<String, Long> reportedCounters = Map.of();
  private volatile @Nullable Generator generator;
  private volatile @Nullable Generator quiet;

  Worker(Settings settings) throws IOException, InterruptedException {
    world = settings.world;
    member = settings.member;
    processNumber = settings.processNumber;
    Path records = Path.of(settings.records);
    owners = new Owners(records, world.keys());
    recorder = new Recorder(records, "member-" + member);
    TenureRecorder tenures =
        settings.audit ? new TenureRecorder(records, "member-" + member) : null;
    Watch watch =
        new Watch(
            world.keys(),
            settings.helper ? key -> {} : key -> owners.claimed(key, member),
            tenures);
    backend = settings.connector.connect(member, world, watch);
    caller = new Caller(world, backend, recorder, meter, owners, processNumber);
  }

  /** Loads this member's share of the keys. */
  public Visit load(int window) {
    return load(world.keysOf(member), window);
  }

  /** Loads every {@code step}th key, from the {@code first} on. */
  public Visit load(int first, int step, int window) {
    return load(every(first, step), window);
  }

  private Visit load(int[] keys, int window) {
    return Visitor.visit(keys, window, 0, (key, first) -> caller.load(key, world.firstValue(key)));
  }

  private int[] every(int first, int step) {
    return IntStream.iterate(first, key -> key < world.keys(), key -> key + step).toArray();
  }

  /** Writes to this member's share of the keys in use, which shows that each has an owner again. */
  public Visit touch(int window) {
    return Visitor.visit(
        IntStream.of(world.keysOf(member))
            .filter(key -> key < world.firstExtra() || owners.isUsed(key))
            .toArray(),
        window,
        0,
        (key, first) -> caller.write(Write.touch(key), false, Caller.UNTIMED));
  }

  /** Reads every {@code step}th key, from this member's number on, as the run's last word. */
  public Visit readBack(int step, int window) {
    return readBack(member, step, window);
  }

  /** Reads every {@code step}th key, from the {@code first} on, as the run's last word. */
  public Visit readBack(int first, int step, int window) {
    return Visitor.visit(every(first, step), window, 0, (key, firstTry) -> caller.readBack(key));
  }

  /** Warms up before the fleet has loaded any key, so that the classes of every call are in use. */
  public Visit rehearse() {
    load(warmUpKeys(), WARM_UP_KEYS);
    return warmUp();
  }

  private int[] warmUpKeys() {
    return IntStream.range(Math.max(0, world.keys() - WARM_UP_KEYS), world.keys()).toArray();
  }

  /** Makes a few calls of each kind, as a restarted server would before it takes players. */
  public Visit warmUp() {
    return Visitor.visit(
        warmUpKeys(),
        WARM_UP_KEYS / 10,
        0,
        (key, first) -> {
          Write.Kind kind = key % 2 == 0 ? Write.Kind.COMMAND : Write.Kind.LAMBDA;
          return caller
              .write(new Write(kind, key, Recorder.NO_KEY, 0), key % 3 == 0, Caller.UNTIMED)
              .thenCompose(written -> caller.read(key, Caller.UNTIMED));
        });
  }

  /**
   * Asks for orphaned keys as their reconnecting players do: each reads, and writes until it can.
   */
  public Visit reconnect(int[] orphans) {
    return Visitor.visit(
        orphans,
        world.workload().maxInFlight() / 3,
        RECONNECT_SPREAD_NANOS,
        (key, first) ->
            first ? caller.reconnect(key) : caller.write(Write.touch(key), false, Caller.UNTIMED));
  }

  /**
   * Waits until every host has come to the meeting of this number, through keys past the run's own.
   *
   * @return the wall time at which the last did
   */
  public long meetHosts(int meeting, int host, int hosts, Duration patience)
      throws InterruptedException {
    return new Meeting(backend, world.keys() + meeting * hosts, hosts).attend(host, patience);
  }

  /** Makes room for the records of this member's share of that many operations. */
  public void prepare(double fleetOperations) {
    double share = SPARE_RECORDS * fleetOperations / world.members();
    double reads = world.workload().reads;
    recorder.prepare((long) (share * reads), (long) (share * (1 - reads)));
  }

  /** Starts the clock of the traffic, with none offered yet. */
  public void begin(long originNanos) {
    Generator started =
        new Generator(
            new Traffic(world, member, processNumber),
            caller,
            world.workload().maxInFlight(),
            backend instanceof Retrying,
            originNanos);
    new Thread(started, "load").start();
    generator = started;
    if (world.quietRate() > 0) {
      // It has its own thread and sheds for nobody, so that its failures are the backend's.
      Generator aside =
          new Generator(
              new QuietTraffic(world, member, processNumber),
              caller,
              Integer.MAX_VALUE,
              false,
              originNanos);
      new Thread(aside, "quiet-load").start();
      quiet = aside;
    }
  }

  /** Sets the whole fleet's operations a second, from a time on. */
  public void offer(long fromNanos, double rate) {
    generator().offer(fromNanos, rate);
    if (quiet != null) {
      quiet.offer(fromNanos, rate > 0 ? world.quietRate() : 0);
    }
  }

  /** Says whether more is offered than the load's own thread may be able to send. */
  public void setOverloading(boolean now) {
    generator().setOverloading(now);
  }

  /** Names the members that have failed and those that have left, whose players are elsewhere. */
  public void setAway(Set<Integer> failed, Set<Integer> left) {
    generator().setAway(member, failed, left);
    if (quiet != null) {
      quiet.setAway(member, failed, left);
    }
  }

  /** Waits until what was due before a time has ended, and returns whether it all did. */
  public boolean drain(long dueNanos) throws InterruptedException {
    long start = System.nanoTime();
    while (!generator().hasPassed(dueNanos)
        || (quiet != null && !quiet.hasPassed(dueNanos))
        || caller.inFlight() > 0) {
      if (System.nanoTime() - start > DRAIN_NANOS) {
        return false;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return true;
  }

  /** Sends other members' writes again. */
  public void repeat(List<Repeat> repeats) {
    for (Repeat repeat : repeats) {
      var unused = caller.repeat(repeat);
    }
  }

  public synchronized Report report() {
    Map<String, Long> counters = new HashMap<>(backend.counters());
    counters.putAll(caller.counters());
    Map<String, Long> growth = new HashMap<>(counters);
    reportedCounters.forEach((name, before) -> growth.merge(name, -before, Long::sum));
    reportedCounters = counters;
    return new Report(meter.take(), growth, caller.takeRepeats());
  }

  /** Leaves the cluster cleanly. */
  public void leave() {
    backend.close();
  }

  private Generator generator() {
    return Objects.requireNonNull(generator, "The traffic has not begun");
  }
}
