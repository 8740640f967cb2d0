package dev.leasehold.lab.fleet;

import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.MemberProcess;
import dev.leasehold.lab.member.Order;
import dev.leasehold.lab.member.Repeat;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.member.Worker;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.Delay;
import dev.leasehold.lab.process.JvmOptions;
import dev.leasehold.lab.process.Sampler;
import dev.leasehold.lab.process.Throttle;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The members that run on this host, and what they must all be told. A member is named by its
 * number, which a restart keeps. Numbers of other hosts' members are accepted, and have no process.
 */
public final class Fleet {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int LEAST_CROWD = 8;
  private static final int FLEET_WINDOW = 16_384;
  private static final int MAX_MEMBER_WINDOW = 1024;

  private final World world;
  private final Host host;
  private final Launcher launcher;
  private final List<String> options;
  private final Tally tally = new Tally();

  /** The members that take orders. A paused one is left out. */
  private final Map<Integer, MemberProcess> awake = new ConcurrentSkipListMap<>();

  private final Map<Integer, MemberProcess> paused = new HashMap<>();
  private final Map<Integer, CompletableFuture<Boolean>> reporting = new HashMap<>();
  private final Set<Integer> failed = new HashSet<>();
  private final Set<Integer> left = new HashSet<>();
  private final Set<Integer> harmed = ConcurrentHashMap.newKeySet();
  private volatile long originNanos;
  private double rate;
  private int meetings;

  /** Starts this host's members, and waits until they have connected. */
  public Fleet(World world, Host host, Launcher launcher) throws IOException {
    this.world = world;
    this.host = host;
    this.launcher = launcher;
    List<Integer> members = IntStream.range(0, world.members()).filter(host::runs).boxed().toList();
    if (members.isEmpty()) {
      throw new IllegalArgumentException("--members must be at least --hosts");
    }
    options = launcher.optionsFor(members.size());
    awake.putAll(launch(members));
  }

  /** Starts processes in waves, so that those who have joined still get the CPU to renew. */
  private Map<Integer, MemberProcess> launch(List<Integer> members) throws IOException {
    Map<Integer, MemberProcess> started = new TreeMap<>();
    for (int member : members) {
      started.put(member, launcher.start("member-" + member, member, options));
      if (started.size() % JvmOptions.LARGE_FLEET == 0 || started.size() == members.size()) {
        started.values().forEach(process -> process.connected().join());
      }
    }
    return started;
  }

  public World world() {
    return world;
  }

  public Host host() {
    return host;
  }

  /** Begins to count what the threads of this host's processes use. */
  public Sampler newSampler() {
    return launcher.newSampler();
  }

  public Tally tally() {
    return tally;
  }

  /** Has each of this host's members load its own keys, which it then holds. */
  public Visit load() {
    int window = window();
    return Visit.sum(ask(awake.values(), worker -> worker.load(window)));
  }

  /** Writes to this host's share of the keys. */
  public Visit touchEveryKey() {
    int window = window();
    return Visit.sum(ask(awake.values(), worker -> worker.touch(window)));
  }

  /** Reads every key through the running members, as the run's last word. */
  public Visit readBack() {
    int window = window();
    int count = world.members();
    return Visit.sum(ask(awake.values(), worker -> worker.readBack(count, window)));
  }

  private int window() {
    return Math.max(128, Math.min(MAX_MEMBER_WINDOW, FLEET_WINDOW / world.members()));
  }

  /**
   * Waits until every host has called this as often, and returns the wall time when the last did.
   */
  public long meetHosts(Duration patience) {
    int index = host.index();
    int count = host.count();
    int meeting = meetings++;
    return awake
        .values()
        .iterator()
        .next()
        .ask(w -> w.meetHosts(meeting, index, count, patience))
        .join();
  }

  /** Starts the traffic's clock at a {@link System#nanoTime()}, which a host's processes share. */
  public synchronized void begin(long originNanos) {
    this.originNanos = originNanos;
    tell(awake.values(), worker -> worker.begin(originNanos));
    announceAway();
  }

  /** Has the members make room for the records of that many operations of all hosts. */
  public void prepare(double operations) {
    tell(awake.values(), worker -> worker.prepare(operations));
  }

  /** Returns the whole seconds since the traffic's clock began. */
  public int second() {
    return (int) Math.floorDiv(System.nanoTime() - originNanos, SECOND_NANOS);
  }

  /** Returns a second of the traffic's clock by this host's wall clock. */
  public Instant instantOf(int second) {
    return Instant.now()
        .plusNanos(originNanos + second * SECOND_NANOS - System.nanoTime())
        .truncatedTo(ChronoUnit.MILLIS);
  }

  /** Sleeps until a time on the traffic's clock. */
  public void sleepUntil(double second) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(originNanos + (long) (second * SECOND_NANOS) - System.nanoTime());
  }

  /** Sets the operations a second that all hosts offer together, from a second on. */
  public synchronized void offer(int fromSecond, double rate) {
    this.rate = rate;
    long fromNanos = originNanos + fromSecond * SECOND_NANOS;
    tell(awake.values(), worker -> worker.offer(fromNanos, rate));
  }

  /** While this is set, a member's load sheds what it is 100 ms late for. */
  public void setOverloading(boolean now) {
    tell(awake.values(), worker -> worker.setOverloading(now));
  }

  public synchronized double rate() {
    return rate;
  }

  /** Waits for the calls that are due by now, and returns whether they all ended. */
  public boolean drain() {
    long dueNanos = System.nanoTime();
    return !ask(awake.values(), worker -> worker.drain(dueNanos)).contains(false);
  }

  /** Adds the members' reports to the tally, and has each repeat some writes of another. */
  public void collect() {
    collect(List.copyOf(awake.keySet()));
  }

  private synchronized void collect(Collection<Integer> members) {
    awaitReports();
    members.forEach(this::startReport);
    awaitReports();
  }

  /** Whether reports that all members made at once would keep their calls from the cores. */
  public boolean isCrowded() {
    return awake.size() >= Math.max(LEAST_CROWD, Runtime.getRuntime().availableProcessors());
  }

  /**
   * Starts to collect from one of {@code shares} equal shares of the members, and does not wait.
   */
  public synchronized void collectShare(long share, long shares) {
    List<Integer> all = List.copyOf(awake.keySet());
    all.subList((int) (all.size() * share / shares), (int) (all.size() * (share + 1) / shares))
        .forEach(this::startReport);
  }

  /** A report that has failed stays, so that {@link #awaitReports} tells of it. */
  private void startReport(int member) {
    MemberProcess process = awake.get(member);
    if (process == null || (reporting.containsKey(member) && !isOver(reporting.get(member)))) {
      return;
    }
    boolean excused = harmed.contains(member);
    List<MemberProcess> all = List.copyOf(awake.values());
    MemberProcess other = all.get((member + 1) % all.size());
    reporting.put(
        member,
        process
            .ask(Worker::report)
            .thenComposeAsync(
                report -> {
                  tally.add(member, report, excused);
                  List<Repeat> repeats = report.repeats();
                  return other.ask((Order.Plain) worker -> worker.repeat(repeats));
                }));
  }

  private static boolean isOver(CompletableFuture<?> report) {
    return report.isDone() && !report.isCompletedExceptionally();
  }

  private void awaitReports() {
    reporting.values().forEach(CompletableFuture::join);
  }

  /** Notes that a fault is aimed at some members, so that a lease they lose is no false expiry. */
  public void expectHarm(Set<Integer> members) {
    collect(members);
    harmed.addAll(members);
  }

  /** Readies some members for their failure: from now on, their calls are not timed. */
  public synchronized void doom(Set<Integer> members) {
    failed.addAll(members);
    announceAway(awake(members));
    expectHarm(members);
  }

  /** Sends the players of all members that are away to the others. */
  public synchronized void announceAway() {
    announceAway(awake.values());
  }

  private void announceAway(Collection<MemberProcess> to) {
    Set<Integer> nowFailed = Set.copyOf(failed);
    Set<Integer> nowLeft = Set.copyOf(left);
    tell(to, worker -> worker.setAway(nowFailed, nowLeft));
  }

  /** Deals the victims' keys to the survivors, and returns the shares of those on this host. */
  public Map<Integer, int[]> deal(int[] orphans, Set<Integer> victims) {
    int[] survivors = survivors(victims);
    Map<Integer, IntStream.Builder> shares = new TreeMap<>();
    for (int key : orphans) {
      int member = survivors[world.refuge(key, survivors.length)];
      if (host().runs(member)) {
        shares.computeIfAbsent(member, unused -> IntStream.builder()).add(key);
      }
    }
    return shares.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, share -> share.getValue().build().toArray()));
  }

  private synchronized int[] survivors(Set<Integer> victims) {
    return IntStream.range(0, world.members())
        .filter(m -> !failed.contains(m) && !victims.contains(m))
        .toArray();
  }

  /** Has survivors ask for the keys that were dealt to them, until each takes a write. */
  public Map<Integer, Visit> reconnect(Map<Integer, int[]> shares) {
    Map<Integer, CompletableFuture<Visit>> visits = new TreeMap<>();
    synchronized (this) {
      shares.forEach(
          (member, keys) ->
              awake(List.of(member))
                  .forEach(p -> visits.put(member, p.ask(w -> w.reconnect(keys)))));
    }
    return visits.keySet().stream()
        .collect(
            Collectors.toMap(
                member -> member, member -> Objects.requireNonNull(visits.get(member)).join()));
  }

  /** Ends members as a crash would. */
  public synchronized void kill(Set<Integer> members) {
    awaitReports();
    List<Child> children = children(awake(members));
    awake.keySet().removeAll(members);
    Child.kill(children);
  }

  /**
   * Ends every member, with no chance to save any key.
   *
   * @param runHooks whether their JVMs may run shutdown hooks, as a profiler needs
   */
  public void end(boolean runHooks) throws IOException {
    if (runHooks) {
      MemberProcess.dismiss(awake.values());
    }
    kill(Set.copyOf(awake.keySet()));
  }

  public synchronized void pause(Set<Integer> members) throws IOException {
    awaitReports();
    Child.signal("STOP", children(awake(members)));
    members.stream().filter(awake::containsKey).forEach(m -> paused.put(m, awake.remove(m)));
  }

  public synchronized void resume() throws IOException {
    Child.signal("CONT", children(paused.values()));
    awake.putAll(paused);
    tellRate(paused.values());
    paused.clear();
  }

  /** Leaves members a tenth of their CPU for a while, and returns after that. */
  public void slow(Set<Integer> members) throws IOException, InterruptedException {
    Throttle.slow(children(awake(members)).stream().map(child -> child.process().pid()).toList());
  }

  /** Drops some of the members' messages, until it is called again. */
  public void cut(Set<Integer> members, Cut cut) {
    tell(awake(members), worker -> cut.install());
  }

  /** Has every member hold some messages back, until it is called again. */
  public void delay(Delay delay) {
    tell(awake.values(), worker -> delay.install());
  }

  /** Sends the members' players to the others, and then shuts the members down cleanly. */
  public void leave(Set<Integer> members) throws IOException {
    synchronized (this) {
      left.addAll(members);
      announceAway();
    }
    List<MemberProcess> leaving = awake(members);
    long now = System.nanoTime();
    ask(leaving, worker -> worker.drain(now));
    synchronized (this) {
      collect(members);
      awake.keySet().removeAll(members);
    }
    ask(leaving, (Order.Plain) Worker::leave);
    MemberProcess.dismiss(leaving);
  }

  /** Starts new processes for members that were killed or have left. They have no players yet. */
  public void restart(Set<Integer> members) throws IOException {
    Map<Integer, MemberProcess> started = launch(members.stream().filter(host::runs).toList());
    if (launcher.isTuned()) {
      ask(started.values(), Worker::warmUp);
    }
    synchronized (this) {
      long origin = originNanos;
      tell(started.values(), worker -> worker.begin(origin));
      tellRate(started.values());
      awake.putAll(started);
    }
  }

  private void tellRate(Collection<MemberProcess> members) {
    long now = System.nanoTime();
    double current = rate;
    tell(members, worker -> worker.offer(now, current));
  }

  /** Ends a fault: the members' players come home. */
  public synchronized void welcomeBack(Set<Integer> members) {
    collect(members);
    harmed.removeAll(members);
    failed.removeAll(members);
    left.removeAll(members);
    announceAway();
  }

  private List<MemberProcess> awake(Collection<Integer> members) {
    return members.stream().map(awake::get).filter(Objects::nonNull).toList();
  }

  private static List<Child> children(Collection<MemberProcess> members) {
    return members.stream().map(MemberProcess::child).toList();
  }

  private static void tell(Collection<MemberProcess> members, Order.Plain order) {
    ask(members, order);
  }

  /** Gives all of the members an order at once, and waits for their replies. */
  private static <R> List<R> ask(Collection<MemberProcess> members, Order<R> order) {
    List<CompletableFuture<R>> replies = members.stream().map(m -> m.ask(order)).toList();
    return replies.stream().map(CompletableFuture::join).toList();
  }
}
