package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.actor.TurnTaken;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.socket.Poller;
import dev.leasehold.internal.wire.Message;
import java.io.IOException;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A node's thread. Each pass is one turn of the actor: the socket reads, then the tasks, then
 * {@link Actor#endTurn}, then the writes. The actor's next deadline becomes the selector's timeout,
 * so a timer costs no scheduled task.
 *
 * <p>A backlog of tasks is taken in slices, and to the actor each slice is a turn. It goes through
 * a turn's calls step by step, so with thousands each step would find its objects out of the cache.
 *
 * <p>A turn is taken under a lock, and the wait for the sockets is outside it. So while this thread
 * sleeps, a caller can take a turn of its own and write to the socket, which saves a wake-up.
 */
final class ActorLoop implements Executor {
  private static final Logger LOG = Logs.of(Node.class);
  private static final long AFTER_FAILURE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /**
   * A caller's turn sets timers at least this far ahead. While such turns come, the thread sleeps
   * no longer, so that they need not wake it to say so.
   */
  private static final long WATCHFUL_SLEEP_NANOS = 40 * Timing.MILLISECOND_NANOS;

  private static final long WATCHFUL_NANOS = 4 * WATCHFUL_SLEEP_NANOS;

  /** Calls that come closer together than this are a burst, which is better off sharing a turn. */
  private static final long BURST_NANOS = 20_000;

  /** The next call may begin another burst, all of which would wait for the turn that it took. */
  private static final long AFTER_BURST_NANOS = 2 * Timing.MILLISECOND_NANOS;

  /** Linux lets a timer run this late, to share its interrupt. */
  private static final long OVERSLEEP_NANOS = 50_000;

  /** A slice has this many tasks, or one for each message that it began with if that is more. */
  private static final int SLICE_TASKS = 128;

  @SuppressWarnings("UnnecessaryLambda") // A marker, known by its identity.
  private static final Runnable END_OF_TURN = () -> {};

  final Poller poller = new Poller(this::wake);
  final PollBatching batching = new PollBatching();
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  /** Runs outside the lock, and returns false if another thread has taken over meanwhile. */
  volatile BooleanSupplier afterTurn = () -> true;

  private final NodeSettings settings;
  private final BusyPolling polling = new BusyPolling(Runtime.getRuntime().availableProcessors());

  /** Those who add tasks bound them, since only they can refuse work. */
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean mayBeAsleep = new AtomicBoolean();
  private final AtomicReference<@Nullable Thread> resting = new AtomicReference<>();
  private final TurnDelay delay = new TurnDelay();
  private final TurnLock lock = new TurnLock();
  private volatile boolean stopped;
  private volatile boolean ending;
  private @Nullable Actor actor;
  private LongUnaryOperator flush = now -> Long.MAX_VALUE;
  private boolean actorRan;
  private boolean endOfTurnIsQueued;
  private int messagesInSlice;
  private long actorNanos;
  private boolean inline;
  private volatile long inlineNanos = -WATCHFUL_NANOS;
  private volatile long calledNanos = -BURST_NANOS;
  private volatile long burstNanos = -AFTER_BURST_NANOS;

  /** When the thread must wake at the latest. It is written under the lock. */
  private volatile long wakeNanos;

  ActorLoop(NodeSettings settings) {
    this.settings = settings;
  }

  /**
   * Starts the turns. {@code writes} ends each: it takes the time, and returns when it is next due.
   */
  void start(Actor started, LongUnaryOperator writes) {
    lock.lock();
    try {
      actor = started;
      flush = writes;
    } finally {
      lock.unlock();
    }
    startThread();
  }

  void startThread() {
    Daemons.of(settings.name, this::run).start();
  }

  /** See {@link dev.leasehold.internal.actor.Env#takeTurn}. */
  void takeTurn(BooleanSupplier claim, Runnable first) {
    Daemons.of(settings.name, () -> finishTurn(claim, first)).start();
  }

  private void finishTurn(BooleanSupplier claim, Runnable first) {
    // While a task waits, no caller takes a turn, so the rest of this one is left to the node.
    execute(() -> {});
    if (!claim.getAsBoolean()) {
      return;
    }
    lock.takeOver();
    boolean nodeHasThread = inline;
    inline = false;
    runTask(first);
    wakeNanos = 0;
    lock.unlock();
    if (!nodeHasThread) {
      run();
    }
  }

  /** Never calls the actor again, and drops all tasks. The writes go on. */
  void stopActor() {
    stopped = true;
    actor = null;
    actorNanos = Long.MAX_VALUE;
    tasks.clear();
    endOfTurnIsQueued = false;
  }

  /** Closes the sockets and ends the thread, after the present turn. Any thread may call. */
  void end() {
    ending = true;
    stopped = true;
    wake();
  }

  boolean inTurn() {
    return lock.isHeldByCurrentThread();
  }

  @Override
  public void execute(Runnable task) {
    if (!stopped) {
      tasks.add(task);
      wake();
    }
  }

  void executeWithNextTurn(Runnable task) {
    if (!stopped) {
      tasks.add(task);
    }
  }

  /** Takes a turn for the task on this thread if the actor is idle, or else queues it. */
  void runOrExecute(Runnable task) {
    if (inTurn()
        || comesInBursts()
        || !tasks.isEmpty()
        || lock.isLocked()
        || !StackProbe.findsRoom()
        || !lock.tryLock()) {
      execute(task);
      return;
    }
    boolean idle;
    boolean mustWake;
    try {
      idle = actor != null && !stopped;
      mustWake = idle && inlineTurn(task, Clock.SYSTEM.nanos());
    } finally {
      lock.unlock();
    }
    if (!idle) {
      execute(task);
    } else if (mustWake) {
      wake();
    }
  }

  /** Counts a call. Threads that race may miss a burst, which costs only time. */
  private boolean comesInBursts() {
    long now = Clock.SYSTEM.nanos();
    if (now - calledNanos < BURST_NANOS) {
      burstNanos = now;
    }
    calledNanos = now;
    return now - burstNanos < AFTER_BURST_NANOS;
  }

  /** Returns whether the turn left something that is due before the thread would wake. */
  private boolean inlineTurn(Runnable task, long now) {
    long dueNanos = now;
    inline = true;
    try {
      runTask(task);
      endTurn();
      dueNanos = write(now);
    } catch (TurnTaken taken) {
      lock.disown();
      return false;
    } catch (Throwable failure) {
      failed(failure);
    }
    inline = false;
    inlineNanos = Clock.SYSTEM.nanos();
    calledNanos = inlineNanos;
    if (dueNanos >= wakeNanos) {
      return false;
    }
    wakeNanos = dueNanos;
    return true;
  }

  boolean isInline() {
    return inline;
  }

  /** See {@link dev.leasehold.internal.actor.Env#queuedNanos}. */
  long queuedNanos() {
    return inline ? 0 : delay.nanos(Clock.SYSTEM.nanos());
  }

  private void wake() {
    if (resting.get() != null) {
      LockSupport.unpark(resting.getAndSet(null));
    } else if (mayBeAsleep.get() && mayBeAsleep.compareAndSet(true, false)) {
      try {
        poller.interrupt();
      } catch (StackOverflowError e) {
        // The next caller must wake it instead.
        mayBeAsleep.set(true);
        throw e;
      }
    }
  }

  void deliver(Address from, Message message) {
    if (actor == null) {
      return;
    }
    if (settings.batchesPolls) {
      batching.heard(from);
    }
    actorRan = true;
    messagesInSlice++;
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

  private void run() {
    while (!ending) {
      try {
        turn(await());
        if (!afterTurn.getAsBoolean()) {
          return;
        }
      } catch (TurnTaken taken) {
        return;
      } catch (Throwable failure) {
        failed(failure);
        LockSupport.parkNanos(Timing.MILLISECOND_NANOS);
      }
    }
    lock.lock();
    try {
      stopActor();
      poller.close();
    } finally {
      lock.unlock();
    }
    ended.complete(null);
  }

  /** Sleeps until there is something to do, and returns the time. */
  private long await() throws IOException {
    // User code may have left an interrupt, with which no wait would last.
    Thread.interrupted();
    long from = Clock.SYSTEM.nanos();
    long now = settings.batchesPolls ? rest(from) : poll(from);
    if (!poller.hasReady()) {
      mayBeAsleep.set(true);
      poller.await(sleepNanos(now));
      mayBeAsleep.set(false);
      now = Clock.SYSTEM.nanos();
    }
    polling.waited(from, now);
    delay.turnBegins(from, wakeNanos, now);
    return now;
  }

  /** Stays awake for the next message if the node is busy. A task or a deadline ends that. */
  @SuppressWarnings("ThreadPriorityCheck") // Nothing but speed depends on the yield.
  private long poll(long from) throws IOException {
    long now = from;
    while (now - from < polling.nanos() && sleepNanos(now) > 0) {
      poller.await(0);
      if (poller.hasReady()) {
        return Clock.SYSTEM.nanos();
      }
      // Any thread that waits for this core comes first.
      Thread.yield();
      now = Clock.SYSTEM.nanos();
    }
    return now;
  }

  private long sleepNanos(long now) {
    return ending || (!tasks.isEmpty() && !stopped) || poller.hasChores() ? 0 : wakeNanos - now;
  }

  /** Leaves the sockets alone if the node is crowded. A task or a deadline ends the rest. */
  private long rest(long before) {
    long now = before;
    long restNanos = batching.restNanos(now);
    if (restNanos > OVERSLEEP_NANOS) {
      resting.set(Thread.currentThread());
      LockSupport.parkNanos(Math.min(restNanos - OVERSLEEP_NANOS, sleepNanos(now)));
      resting.set(null);
      now = Clock.SYSTEM.nanos();
    }
    batching.turnBegins(now);
    return now;
  }

  private void turn(long now) {
    lock.lock();
    try {
      if (ending) {
        return;
      }
      long dueNanos = slice(now);
      while (endOfTurnIsQueued && !stopped) {
        poller.await(0);
        dueNanos = slice(Clock.SYSTEM.nanos());
      }
      wakeNanos =
          now - inlineNanos < WATCHFUL_NANOS
              ? Math.min(dueNanos, now + WATCHFUL_SLEEP_NANOS)
              : dueNanos;
    } catch (TurnTaken taken) {
      lock.disown();
      throw taken;
    } catch (Throwable failure) {
      failed(failure);
      wakeNanos = now + AFTER_FAILURE_NANOS;
    } finally {
      lock.unlock();
    }
  }

  private long slice(long now) {
    messagesInSlice = 0;
    poller.handle(now);
    runTasks();
    if (actorRan || now >= actorNanos) {
      endTurn();
    }
    return write(now);
  }

  /** Writes what the turn sent, and returns when the next turn is due. */
  private long write(long now) {
    long flushNanos = flush.applyAsLong(now);
    return Math.min(Math.min(actorNanos, flushNanos), poller.dueNanos());
  }

  private void runTasks() {
    if (actor == null || tasks.isEmpty()) {
      return;
    }
    if (!endOfTurnIsQueued) {
      // Tasks that arrive from now on wait for the next turn, so that this one ends.
      tasks.add(END_OF_TURN);
      endOfTurnIsQueued = true;
    }
    for (int left = Math.max(SLICE_TASKS, messagesInSlice); left > 0 && endOfTurnIsQueued; left--) {
      Runnable task = tasks.poll();
      if (task == null || task == END_OF_TURN) {
        endOfTurnIsQueued = false;
      } else {
        runTask(task);
      }
    }
  }

  private void runTask(Runnable task) {
    actorRan = true;
    try {
      task.run();
    } catch (TurnTaken taken) {
      throw taken;
    } catch (Throwable failure) {
      failed(failure);
    }
  }

  void endTurn() {
    actorRan = false;
    if (actor == null) {
      return;
    }
    try {
      actorNanos = Math.max(0, actor.endTurn());
    } catch (TurnTaken taken) {
      throw taken;
    } catch (Throwable failure) {
      failed(failure);
      actorNanos = Clock.SYSTEM.nanos() + AFTER_FAILURE_NANOS;
    }
  }

  private void failed(Throwable failure) {
    try {
      try {
        settings.onFailure.accept(failure);
      } finally {
        LOG.error("Node {} failed in a turn", settings.name, failure);
      }
    } catch (Throwable second) {
      try {
        // The first failure may be one whose message throws, so only the class is named.
        LOG.error("Node {} could not report a failure: {}", settings.name, second.getClass());
      } catch (Throwable ignored) {
        // With a full heap nothing can be logged, and the thread must live to free it.
      }
    }
  }
}
