package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;

import dev.leasehold.Leasehold;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.Security;
import dev.leasehold.Stats;
import dev.leasehold.TableKey;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.feed.FeedCalls;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.runtime.Assembly;
import dev.leasehold.internal.runtime.HeapReserve;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Shop;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Mishaps;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One service process: a production member on two simulated threads, and its callers. */
final class Service implements Observer {

  /** The lease keeper looks for a stuck function each time that it renews. */
  private static final long LONGEST_HOLD_NANOS =
      Timing.surelyAfter(Tuning.STUCK_FUNCTION_NANOS + LeaseKeeper.RENEWAL_NANOS);

  private final Cluster cluster;
  private final World world;
  private final Machine machine;
  private final Node engine;
  private final Node keeper;
  private final Assembly assembly;
  private final boolean hasProcedures;
  private final OpenCalls waiting;
  private @Nullable Store store;
  private boolean admitted;
  private boolean closing;
  private long member;
  private long nextThread;
  private long sideDelayNanos;
  private long nextFunctionReturnsNanos;
  private int functionsBeforeHang;
  private long functionHoldsEngineUntil;

  /** The threads that are inside a call, where one can stall while the world goes on. */
  private final Set<Long> callingThreads = new HashSet<>();

  Service(Cluster cluster, Machine machine, boolean oldBuild) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.machine = machine;
    waiting = new OpenCalls(cluster, machine, this::disturbedUntil);
    hasProcedures = !oldBuild;
    machine.stallInClock(0, 0);

    boolean small = world.chance(cluster.mix.smallMembers());
    world.trace(
        () -> "START " + machine + (oldBuild ? ", an old build" : "") + (small ? ", small" : ""));
    engine = new Node(world, cluster.network, machine, new Address(machine.name(), 7000));
    keeper = new Node(world, cluster.network, machine, new Address(machine.name(), 0));
    MemberSettings settings =
        new MemberSettings(
            cluster.mix.timeoutNanos(),
            small ? world.random().nextInt(100, 1000) : cluster.memoryBytes,
            small ? world.random().nextInt(2, 10) : cluster.maxInFlight,
            cluster.mix.policy(),
            oldBuild
                ? List.of()
                : Stream.of(Rules.ALL, cluster.timerRules.all(), List.of(Shop.SELL, Shop.BARTER))
                    .<Procedure<?, ?>>flatMap(List::stream)
                    .toList(),
            Mishaps::spare,
            run -> world.after(world.between(1, 30 * MILLISECOND) + sideDelayNanos, run),
            this,
            cluster.readsBeforeCopies,
            cluster.waitsAtDirectory);
    assembly =
        new Assembly(
            engine,
            keeper,
            cluster.servers.layout.coordinators(),
            settings,
            () -> false,
            Runnable::run,
            Security.loopbackOnly(),
            HeapReserve.none(),
            () -> {});
    // An old build opens its tables as it uses them, so others' calls may find one missing.
    for (int key = 0; key < cluster.mix.keys() && !oldBuild; key++) {
      Request.open(assembly.leasehold(), key);
    }
    when(
        assembly.admitted(),
        layout -> {
          assembly.useStore(() -> store = assembly.bundledStore(layout));
          admitted = true;
        });
    engine.onFailure(assembly::failed);
    engine.start(assembly.engine());
    keeper.start(assembly.keeper());
    for (int key = 0; key < cluster.mix.keys() && cluster.mix.expiring() && !oldBuild; key++) {
      sweep(key);
    }
  }

  /** Makes a view with a time to live of a key's table, so that this member offers to sweep it. */
  void sweep(int key) {
    var unused = Request.open(leasehold(), key).table().expiringAfter(Duration.ofSeconds(1));
  }

  Machine machine() {
    return machine;
  }

  boolean hasProcedures() {
    return hasProcedures;
  }

  long member() {
    return member;
  }

  Leasehold leasehold() {
    return assembly.leasehold();
  }

  /** Sets which thread makes the next calls. Those of one thread keep their order on each key. */
  Service onThread(long thread) {
    nextThread = thread;
    return this;
  }

  /** As {@link #onThread}, for calls that a test makes on {@link #leasehold} itself. */
  void callFromThread(long thread) {
    engine.callFrom(thread);
  }

  /** Calls the member's store in one of its engine's turns, if it has one and lives that long. */
  void withStore(Consumer<Store> action) {
    engine.execute(() -> Optional.ofNullable(store).ifPresent(action));
  }

  FeedCalls feedCalls(Executor thread) {
    return assembly.subscriptions().callsOn(thread);
  }

  long engineTurns() {
    return engine.turns();
  }

  /** Whether the process takes calls. */
  boolean up() {
    return admitted && !closing && !engine.dead();
  }

  /** Whether it is up, running and within its lease. */
  boolean steady() {
    return up() && world.now() >= disturbedUntil() && leasehold().isReady();
  }

  /**
   * Makes a call as soon as the process runs.
   *
   * @param then gets the answer, or null if the process is not there to hear one
   */
  void call(Request request, @Nullable RequestId id, Consumer<@Nullable Answer> then) {
    call(nextThread, request, id, then);
  }

  private void call(
      long thread, Request request, @Nullable RequestId id, Consumer<@Nullable Answer> then) {
    if (!admitted || engine.dead()) {
      then.accept(null);
      return;
    }
    if (machine.paused()) {
      world.after(
          machine.pausedUntil() - world.now() + world.between(1, MILLISECOND),
          () -> call(thread, request, id, then));
      return;
    }
    if (!callingThreads.add(thread)) {
      call(thread + 1, request, id, then);
      return;
    }
    long interrupted = engine.callingThread();
    world.trace(() -> "CALL " + request + " at " + machine + (id == null ? "" : " as " + id));
    OpenCalls.Call call = waiting.add(request, id, then);
    engine.callFrom(thread);
    cluster.history.called(request, List.of(this, thread));
    try {
      when(request.call(leasehold(), id).handle(call::answer), call::end);
    } catch (IllegalArgumentException e) {
      world.require(
          cluster.mix.faults().contains(Faults.Kind.BREAK_WALL_CLOCK), "outcome", e::toString);
      call.end(new Answer(Answer.Outcome.NOT_APPLIED, e.toString(), null));
    }
    engine.callFrom(interrupted);
    callingThreads.remove(thread);
    call.watchDeadline();
  }

  /** Reads a key as mere load. It takes no request number, since high ones make bulky values. */
  void readUnrecorded(int key) {
    TableKey<int[]> named = Request.open(leasehold(), key);
    when(named.table().async().get(named.key()), value -> {});
  }

  void backUpLinks(long nanos) {
    engine.backUp(nanos);
  }

  /** Makes each run that begins on the side thread from now on take this much longer. */
  void slowSideThread(long nanos) {
    sideDelayNanos = nanos;
  }

  void hangEngine(long nanos) {
    engine.pause(nanos);
  }

  /** Keeps the next function that runs in the engine's turn from returning for a time from now. */
  void hangNextFunction(long nanos) {
    hangFunction(0, nanos);
  }

  /** The same after so many others, so that it can be one in a series. */
  void hangFunction(int after, long nanos) {
    functionsBeforeHang = after;
    nextFunctionReturnsNanos = world.now() + nanos;
  }

  @Override
  public void runsFunction() {
    long nanos = nextFunctionReturnsNanos - world.now();
    if (nanos > 0 && !world.stalling() && functionsBeforeHang-- == 0) {
      nextFunctionReturnsNanos = 0;
      functionHoldsEngineUntil = world.now() + LONGEST_HOLD_NANOS;
      world.trace(
          () -> "FAULT a function hangs at " + machine + " for " + nanos / MILLISECOND + " ms");
      boolean hangs = nanos > Tuning.HUNG_NANOS * 9 / 10;
      cluster.count(hangs ? "hung functions" : "slow functions", 1);
      if (hangs) {
        cluster.functionHangs();
      }
      world.stall(nanos);
    }
  }

  /** Makes the engine, or now and then the lease keeper, throw in one of its next turns. */
  void throwSoon() {
    Node node = world.chance(0.1) ? keeper : engine;
    Mishaps.Point point =
        world.chance(0.5) ? Mishaps.Point.ALLOCATION : world.pick(List.of(Mishaps.Point.values()));
    node.mishaps().arrange(point, world.chance(0.7) ? 1 : world.random().nextInt(2, 6));
  }

  Mishaps engineMishaps() {
    return engine.mishaps();
  }

  void stopThrowing() {
    engine.mishaps().cancel();
    keeper.mishaps().cancel();
  }

  /** Asks what became of a request, and checks the answer against all else that is known. */
  void askAbout(Request request, RequestId id) {
    if (!up() || machine.paused() || !cluster.history.knows(request)) {
      return;
    }
    boolean hadRun = cluster.history.settled(request);
    when(
        request.outcome(leasehold(), id).exceptionally(failure -> RequestOutcome.UNKNOWN),
        outcome -> {
          world.trace(() -> "CALL " + request + " is " + outcome + ", says " + machine);
          cluster.count("outcomes asked", 1);
          world.require(
              !hadRun || outcome != RequestOutcome.NOT_SO_FAR,
              "outcome",
              () -> request + " has been answered, yet is said not to have run");
          Answer.told(request, outcome)
              .ifPresent(answer -> cluster.history.answered(request, answer));
        });
  }

  /** Closes the member cleanly, and then ends the process. */
  void close(Runnable then) {
    if (up() && !machine.paused()) {
      world.trace(() -> "FAULT " + machine + " closes");
      closing = true;
      when(
          assembly.close(),
          done ->
              world.after(
                  MILLISECOND,
                  () -> {
                    world.require(
                        waiting.isEmpty() || world.now() <= machine.disturbedUntil(),
                        "deadline",
                        () -> machine + " closed with calls waiting: " + waiting);
                    cluster.network.hangUp(engine);
                    crash();
                    then.run();
                  }));
    }
  }

  void crash() {
    if (!engine.dead()) {
      world.trace(() -> "FAULT " + machine + " ends");
      engine.kill();
      keeper.kill();
      count(leasehold().stats());
      cluster.count("throws", engine.mishaps().thrown() + keeper.mishaps().thrown());
      waiting.abandon();
    }
  }

  @Override
  public void serving(long id, Key key, long epoch) {
    cluster.servers.ownership.started(key, id, epoch);
  }

  @Override
  public void stopped(long id, Key key, long epoch) {
    cluster.servers.ownership.stopped(key, id);
  }

  @Override
  public void transition(Enum<?> transition) {
    cluster.count(countOf(transition), 1);
  }

  /** Names the count of a transition. */
  static String countOf(Enum<?> transition) {
    return "transition " + transition;
  }

  @Override
  public void toldTime(long earliestMillis, long latestMillis) {
    cluster.expiries.told(machine, earliestMillis, latestMillis);
  }

  @Override
  public void renewed(Lease lease) {
    if (member != lease.member().id()) {
      // The store's fence would hide this step back from every check of values.
      world.require(
          lease.member().id() > member,
          "rising ids",
          () -> machine + " was member " + member + ", and has joined a retired coordinator");
      member = lease.member().id();
      world.trace(() -> "JOINED " + machine + " as " + member);
      cluster.servers.ownership.joined(
          member,
          () -> !engine.dead() && lease.holds(machine.peekNanos(), machine.peekWallMillis()));
    }
  }

  @Override
  public String toString() {
    return machine.name();
  }

  private long disturbedUntil() {
    // A call that a throw has lost is ended by the lease keeper's next look at the deadlines.
    long thrownNanos = Math.max(engine.mishaps().lastNanos(), keeper.mishaps().lastNanos());
    return Math.max(
        Math.max(
            Math.max(engine.pausedUntil(), machine.disturbedUntil()), functionHoldsEngineUntil),
        thrownNanos + Timing.surelyAfter(cluster.mix.timeoutNanos() + LeaseKeeper.RENEWAL_NANOS));
  }

  private void count(Stats stats) {
    cluster.count("local reads", stats.localReads());
    cluster.count("direct reads", stats.directReads());
    cluster.count("claims", stats.claims());
    cluster.count("commits", stats.commits());
    cluster.count("moves", stats.moves());
    cluster.count("loans", stats.loans());
    cluster.count("evictions", stats.evictions());
  }

  private <T> void when(CompletableFuture<T> future, Consumer<T> action) {
    future
        .thenAccept(action)
        .exceptionally(
            failure -> {
              throw world.fail("outcome", "a call at " + machine + " ended in " + failure);
            });
  }
}
