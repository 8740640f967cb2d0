package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each pass of a Netty event loop one turn of an actor: the socket reads, then the tasks,
 * then {@link Actor#endTurn}, then the writes. The actor's next deadline becomes the selector's
 * timeout, so a timer costs no scheduled task.
 */
final class Turns implements IoHandler, Executor {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final long AFTER_FAILURE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** Linux lets a timer run this late, to share its interrupt. */
  private static final long OVERSLEEP_NANOS = 50_000;

  @SuppressWarnings("UnnecessaryLambda") // A marker, known by its identity.
  private static final Runnable END_OF_TURN = () -> {};

  private final IoHandler io;
  private final NodeSettings settings;

  /** Those who add tasks bound them, since only they can refuse work. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean mayBeAsleep = new AtomicBoolean();
  private final AtomicReference<@Nullable Thread> resting = new AtomicReference<>();
  final Rests rests = new Rests();
  private volatile boolean stopped;
  private @Nullable Actor actor;
  private LongSupplier flush = () -> Long.MAX_VALUE;
  private boolean actorRan;
  private long actorNanos = Long.MAX_VALUE;
  private long flushNanos = Long.MAX_VALUE;

  Turns(IoHandler io, NodeSettings settings) {
    this.io = io;
    this.settings = settings;
  }

  /** Starts the turns. {@code writes} ends each one, and returns when it needs the next. */
  void start(Actor started, LongSupplier writes) {
    actor = started;
    flush = writes;
    actorNanos = 0;
  }

  /** Never calls the actor again, and drops all tasks. The writes go on. */
  void stop() {
    stopped = true;
    actor = null;
    actorNanos = Long.MAX_VALUE;
    tasks.clear();
  }

  @Override
  public void execute(Runnable task) {
    if (stopped) {
      return;
    }
    tasks.add(task);
    if (resting.get() != null) {
      LockSupport.unpark(resting.getAndSet(null));
    } else if (mayBeAsleep.get() && mayBeAsleep.compareAndSet(true, false)) {
      io.wakeup();
    }
  }

  /** Makes sure that the writes run again before the loop sleeps. */
  void wantTurn() {
    flushNanos = 0;
  }

  void deliver(Address from, Message message) {
    if (actor == null) {
      return;
    }
    rests.heard(from);
    if (!actorRan) {
      actorRan = true;
      mayBeAsleep.set(false);
    }
    try {
      actor.receive(from, message);
    } catch (Throwable failure) {
      failed(failure);
    }
  }

  void disconnected(Address peer) {
    if (actor != null) {
      actor.disconnected(peer);
    }
  }

  @Override
  public int run(IoHandlerContext loop) {
    rest(loop);
    mayBeAsleep.set(true);
    int handled = io.run(new Sleep(loop));
    mayBeAsleep.set(false);
    runTasks();
    endTurn();
    try {
      flushNanos = Long.MAX_VALUE;
      long wantedNanos = flush.getAsLong();
      flushNanos = Math.min(flushNanos, wantedNanos);
    } catch (Throwable failure) {
      failed(failure);
      flushNanos = Clock.SYSTEM.nanos() + AFTER_FAILURE_NANOS;
    }
    return handled;
  }

  /** Leaves the sockets alone if the node is crowded. A task or a deadline ends the rest. */
  private void rest(IoHandlerContext loop) {
    long restNanos = rests.restNanos(Clock.SYSTEM.nanos());
    if (restNanos > OVERSLEEP_NANOS) {
      resting.set(Thread.currentThread());
      Sleep sleep = new Sleep(loop);
      if (sleep.canBlock()) {
        LockSupport.parkNanos(Math.min(restNanos - OVERSLEEP_NANOS, sleep.left()));
      }
      resting.set(null);
    }
    rests.turnBegins(Clock.SYSTEM.nanos());
  }

  private void runTasks() {
    if (actor == null || tasks.isEmpty()) {
      return;
    }
    // Tasks that arrive from now on wait for the next turn, so none can starve the sockets.
    tasks.add(END_OF_TURN);
    for (Runnable task = tasks.poll(); task != null && task != END_OF_TURN; task = tasks.poll()) {
      actorRan = true;
      try {
        task.run();
      } catch (Throwable failure) {
        failed(failure);
      }
    }
  }

  void endTurn() {
    if (actor == null || (!actorRan && Clock.SYSTEM.nanos() < actorNanos)) {
      return;
    }
    actorRan = false;
    try {
      actorNanos = actor.endTurn();
    } catch (Throwable failure) {
      failed(failure);
      actorNanos = Clock.SYSTEM.nanos() + AFTER_FAILURE_NANOS;
    }
  }

  void failed(Throwable failure) {
    LOG.error("Node {} failed in a turn", settings.name, failure);
    try {
      settings.onFailure.accept(failure);
    } catch (Throwable second) {
      LOG.error("Node {} failed in its failure callback", settings.name, second);
    }
  }

  /** Tells the selector how long it may sleep, by the needs of both Netty and the turns. */
  private final class Sleep implements IoHandlerContext {
    private final IoHandlerContext loop;

    Sleep(IoHandlerContext loop) {
      this.loop = loop;
    }

    @Override
    public boolean canBlock() {
      return loop.canBlock() && (actor == null || (!actorRan && tasks.isEmpty())) && left() > 0;
    }

    @Override
    public long delayNanos(long currentTimeNanos) {
      // With nothing scheduled, Netty would still wake once a second.
      return loop.deadlineNanos() < 0
          ? left()
          : Math.min(left(), loop.delayNanos(currentTimeNanos));
    }

    @Override
    public long deadlineNanos() {
      return loop.deadlineNanos();
    }

    private long left() {
      long dueNanos = Math.min(actor == null ? Long.MAX_VALUE : actorNanos, flushNanos);
      return dueNanos == Long.MAX_VALUE ? dueNanos : Math.max(0, dueNanos - Clock.SYSTEM.nanos());
    }
  }

  @Override
  public void initialize() {
    io.initialize();
  }

  @Override
  public void prepareToDestroy() {
    io.prepareToDestroy();
  }

  @Override
  public void destroy() {
    io.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return io.register(handle);
  }

  @Override
  public void wakeup() {
    io.wakeup();
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return io.isCompatible(handleType);
  }
}
