package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The shell that gives one {@link Actor} a thread, sockets and clocks. The thread is a daemon.
 * Every method may be called from any thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Shutdown is awaited through the loop's own future.
public final class Node implements AutoCloseable {
  private static final long FLUSH_MILLIS = 1000;
  private static final long STOP_MILLIS = 5000;

  private final Loop loop;
  private final Turns turns;
  private final Sockets sockets;
  private final Switchboard board;
  private final Address self;
  private final Env env = new NodeEnv();
  private final AtomicBoolean started = new AtomicBoolean();
  private final AtomicBoolean closing = new AtomicBoolean();
  private boolean leaving;

  private Node(NodeSettings settings, Loop loop) {
    this.loop = loop;
    this.turns = loop.turns();
    this.sockets = new Sockets(settings, loop);
    this.self =
        settings.listen == null
            ? new Address(UUID.randomUUID().toString(), 0)
            : sockets.listen(settings.listen);
    this.board = new Switchboard(settings, self, turns, sockets);
  }

  /**
   * Takes the node's port. Nothing is accepted, sent or run until {@link #start}.
   *
   * @throws IllegalArgumentException if the settings do not allow listening on that address
   * @throws java.io.UncheckedIOException if the port cannot be had
   */
  public static Node bind(NodeSettings settings) {
    Loop loop = new Loop(settings, new DefaultThreadFactory(settings.name, true));
    try {
      return new Node(settings, loop);
    } catch (RuntimeException e) {
      loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw e;
    }
  }

  /** Returns the actor's world. A task given to it after the node has closed is dropped. */
  public Env env() {
    return env;
  }

  public void start(Actor actor) {
    if (closing.get() || started.getAndSet(true)) {
      throw new IllegalStateException("A node is started once, before it is closed");
    }
    loop.execute(
        () -> {
          sockets.open(board);
          turns.start(actor, this::flush);
        });
  }

  private long flush() {
    long nextNanos = board.flush();
    if (leaving && board.hasLeft()) {
      stop();
    }
    return nextNanos;
  }

  public boolean inLoop() {
    return loop.inEventLoop();
  }

  /** Sets the cluster that this node has joined. From now on it talks to no other. */
  public void setClusterId(String clusterId) {
    board.clusterId = clusterId;
    turns.execute(board::dropStrangers);
  }

  /** From now on talks only to processes that have this level, and tells the others why. */
  public void requireLevel(Level level) {
    board.leastLevel = level;
    turns.execute(board::dropStrangers);
  }

  /** Returns the release that a peer runs, if this node is connected to it. */
  public Optional<String> releaseOf(Address peer) {
    Supplier<Optional<String>> release =
        () -> Optional.ofNullable(board.helloOf(peer)).map(Hello::release);
    return inLoop()
        ? release.get()
        : CompletableFuture.supplyAsync(release, env)
            .completeOnTimeout(Optional.empty(), STOP_MILLIS, TimeUnit.MILLISECONDS)
            .join();
  }

  /** Returns why the latest connection that failed did so, for an error message. */
  public Optional<String> lastProblem() {
    return Optional.ofNullable(board.lastProblem);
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
      turns.execute(
          () -> {
            turns.endTurn();
            turns.stop();
            sockets.stopListening();
            leaving = true;
            board.leave();
            loop.schedule(this::stop, FLUSH_MILLIS, TimeUnit.MILLISECONDS);
          });
    }
    awaitEnd();
  }

  /** Stops as a crash would: what has not been written yet is lost. */
  public void abort() {
    if (!closing.getAndSet(true)) {
      loop.execute(this::stop);
    }
    awaitEnd();
  }

  private void stop() {
    turns.stop();
    board.discardAll();
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  private void awaitEnd() {
    if (!inLoop()) {
      loop.terminationFuture().awaitUninterruptibly(STOP_MILLIS);
    }
  }

  int openLinks() {
    return CompletableFuture.supplyAsync(board::openLinks, env).join();
  }

  private static final class Loop extends SingleThreadIoEventLoop {
    Loop(NodeSettings settings, ThreadFactory threads) {
      super(
          null, threads, owner -> new Turns(NioIoHandler.newFactory().newHandler(owner), settings));
    }

    Turns turns() {
      return (Turns) ioHandler();
    }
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
        turns.execute(() -> turns.deliver(self, message));
      } else {
        board.send(to, message);
      }
    }

    @Override
    public Level level(Address peer) {
      Hello hello = board.helloOf(peer);
      return hello != null ? hello.level() : peer.equals(self) ? Level.CURRENT : Level.OLDEST;
    }

    @Override
    public void hurry() {
      turns.rests.skipNext();
    }

    @Override
    public void execute(Runnable task) {
      turns.execute(task);
    }
  }
}
