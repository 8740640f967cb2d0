package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The shell that gives one {@link Actor} a thread, sockets and clocks. The thread is a daemon.
 * Every method may be called from any thread.
 */
public final class Node implements AutoCloseable {
  private static final long FLUSH_NANOS = Timing.SECOND_NANOS;
  private static final long STOP_MILLIS = 5000;

  private final ActorLoop loop;
  private final Sockets sockets;
  private final LinkTable linkTable;
  private final Address self;
  private final Env env = new NodeEnv();
  private final AtomicBoolean started = new AtomicBoolean();
  private final AtomicBoolean closing = new AtomicBoolean();
  private boolean leaving;

  private Node(NodeSettings settings, ActorLoop loop) {
    this.loop = loop;
    this.sockets = new Sockets(settings, loop.poller);
    this.self =
        settings.listen == null
            ? new Address(UUID.randomUUID().toString(), 0)
            : sockets.listen(settings.listen);
    this.linkTable = new LinkTable(settings, self, loop, sockets);
  }

  /**
   * Takes the node's port. Nothing is accepted, sent or run until {@link #start}.
   *
   * @throws IllegalArgumentException if the settings do not allow listening on that address
   * @throws java.io.UncheckedIOException if the port cannot be had
   */
  public static Node bind(NodeSettings settings) {
    ActorLoop loop = new ActorLoop(settings);
    try {
      return new Node(settings, loop);
    } catch (RuntimeException e) {
      loop.poller.close();
      throw e;
    }
  }

  /** Returns the actor's world. A task given to it after the node has closed is dropped. */
  public Env env() {
    return env;
  }

  public void start(Actor actor) {
    if (started.getAndSet(true)) {
      throw new IllegalStateException("A node is started once, before it is closed");
    }
    loop.start(actor, this::flush);
  }

  private long flush(long nowNanos) {
    long nextNanos = linkTable.flush(nowNanos);
    if (leaving && linkTable.hasLeft()) {
      loop.end();
    }
    return nextNanos;
  }

  /** Whether the calling thread is taking one of the actor's turns. */
  public boolean inLoop() {
    return loop.inTurn();
  }

  /** Whether the node's own thread is calling, in a turn. */
  public boolean inOwnTurn() {
    return loop.inTurn() && !loop.isInline();
  }

  /**
   * Gives the node's thread other work after each of its turns, while callers may take theirs. If
   * the work is held up, {@link #replaceThread} lets the node go on, and the work must return
   * false.
   */
  public void afterEachTurn(BooleanSupplier work) {
    loop.afterTurn = work;
  }

  /** Starts a thread in place of one that is held up in {@link #afterEachTurn}'s work. */
  public void replaceThread() {
    loop.startThread();
  }

  /** Sets the cluster that this node has joined. From now on it talks to no other. */
  public void setClusterId(String clusterId) {
    linkTable.clusterId = clusterId;
    loop.execute(linkTable::dropStrangers);
  }

  /**
   * Says that these are processes' own addresses, and no {@linkplain NodeSettings#aliases aliases}.
   */
  public void requireOwners(List<Address> addresses) {
    loop.execute(
        () -> {
          addresses.forEach(linkTable.aliases::remove);
          linkTable.dropStrangers();
        });
  }

  /** From now on talks only to processes that have this level, and tells the others why. */
  public void requireLevel(Level level) {
    linkTable.leastLevel = level;
    loop.execute(linkTable::dropStrangers);
  }

  /** Returns the release that a peer runs, if this node is connected to it. */
  public Optional<String> releaseOf(Address peer) {
    Supplier<Optional<String>> release =
        () -> Optional.ofNullable(linkTable.helloOf(peer)).map(Hello::release);
    return inLoop()
        ? release.get()
        : CompletableFuture.supplyAsync(release, env)
            .completeOnTimeout(Optional.empty(), STOP_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  /** Returns why the latest connection that failed did so, for an error message. */
  public Optional<String> lastProblem() {
    return Optional.ofNullable(linkTable.lastProblem);
  }

  /**
   * Runs the tasks that are waiting and one last turn, and gives peers a second to take what was
   * sent. It then waits for the thread to end, unless it is called on that thread.
   */
  @Override
  public void close() {
    if (!started.get()) {
      abort();
      return;
    }
    if (!closing.getAndSet(true)) {
      loop.execute(
          () -> {
            loop.endTurn();
            loop.stopActor();
            sockets.stopListening();
            leaving = true;
            linkTable.leave();
            loop.poller.after(FLUSH_NANOS, loop::end);
          });
    }
    awaitEnd();
  }

  /** Stops as a crash would: what has not been written yet is lost. */
  public void abort() {
    sockets.leaveSharedPort();
    loop.end();
    if (!started.getAndSet(true)) {
      loop.poller.close();
      loop.ended.complete(null);
    }
    awaitEnd();
  }

  private void awaitEnd() {
    if (!inLoop()) {
      loop.ended.copy().completeOnTimeout(null, STOP_MILLIS, TimeUnit.MILLISECONDS).join();
    }
  }

  int openLinks() {
    return CompletableFuture.supplyAsync(linkTable::openLinks, env).join();
  }

  private final class NodeEnv implements Env {
    private final RandomGenerator random =
        new SplittableRandom(UUID.randomUUID().getLeastSignificantBits());

    @Override
    public Address self() {
      return self;
    }

    @Override
    public Clock clock() {
      return Clock.SYSTEM;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public void send(Address to, Message message) {
      if (to.equals(self)) {
        loop.execute(() -> loop.deliver(self, message));
      } else {
        linkTable.send(to, message);
      }
    }

    @Override
    public Level level(Address peer) {
      Hello hello = linkTable.helloOf(peer);
      return hello != null ? hello.level() : peer.equals(self) ? Level.CURRENT : Level.OLDEST;
    }

    @Override
    public void requireLevel(Level level) {
      Node.this.requireLevel(level);
    }

    @Override
    public boolean isConnected(Address peer) {
      return peer.equals(self) || linkTable.helloOf(peer) != null;
    }

    @Override
    public List<String> detours() {
      return linkTable.detours;
    }

    @Override
    public void offerDetour(Address leader, Address follower) {
      linkTable.offerDetour(leader, follower);
    }

    @Override
    public void expect(Address server) {
      linkTable.whereabouts.expect(server);
    }

    @Override
    public boolean isBackedUp(Address peer) {
      return linkTable.isBackedUp(peer);
    }

    @Override
    public void runOrExecute(Runnable task) {
      loop.runOrExecute(task);
    }

    @Override
    public void executeWithNextTurn(Runnable task) {
      loop.executeWithNextTurn(task);
    }

    @Override
    public void takeTurn(BooleanSupplier claim, Runnable first) {
      loop.takeTurn(claim, first);
    }

    @Override
    public long queuedNanos() {
      return loop.queuedNanos();
    }

    @Override
    public boolean inline() {
      return loop.isInline();
    }

    @Override
    public void execute(Runnable task) {
      loop.execute(task);
    }
  }
}
