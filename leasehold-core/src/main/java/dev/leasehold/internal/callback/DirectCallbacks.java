package dev.leasehold.internal.callback;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.protocol.Timing;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Completes futures on the engine's thread, after its turn, which saves waking another. The engine
 * is idle meanwhile, so this lasts only while callbacks are quick: slow ones send the later ones to
 * the pool for a while, and if one does not return, a standby gives the engine a new thread.
 */
final class DirectCallbacks {
  private static final long SLOW_NANOS = Timing.MILLISECOND_NANOS;

  /**
   * A delay is paid off in this many times its length, so delays take 0.5% of the engine's time.
   */
  private static final int DEBT_TIMES = 200;

  /** So much is forgiven, since a collection or a busy machine can make any callback look slow. */
  private static final long FORGIVEN_DEBT_NANOS = 10 * Timing.SECOND_NANOS;

  private static final long MOST_DEBT_NANOS = 2 * FORGIVEN_DEBT_NANOS;

  /** A callback that blocks holds the engine up for the sum of these two at most. */
  private static final long STUCK_NANOS = 5 * Timing.MILLISECOND_NANOS;

  private static final long LOOK_NANOS = 25 * Timing.MILLISECOND_NANOS;
  private static final long STANDBY_IDLE_NANOS = 2 * Timing.SECOND_NANOS;
  private static final long NONE = -1;

  private final BooleanSupplier inEnginesTurn;
  private final Runnable replaceThread;
  private final Consumer<Queue<Runnable>> pool;
  private final Queue<Runnable> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean standingBy = new AtomicBoolean();

  /** When the callbacks that are running began. Whoever clears it has the engine's next turn. */
  private final AtomicLong runningNanos = new AtomicLong(NONE);

  /** When the oldest of the waiting completions came. */
  private volatile long offeredNanos;

  /**
   * When the debt will be paid. Threads that race may lose a delay, which the next makes up for.
   */
  private volatile long paidNanos;

  DirectCallbacks(
      BooleanSupplier inEnginesTurn, Runnable replaceThread, Consumer<Queue<Runnable>> pool) {
    this.inEnginesTurn = inEnginesTurn;
    this.replaceThread = replaceThread;
    this.pool = pool;
  }

  /** Takes a completion if it can wait for the end of the present turn. */
  boolean offer(Runnable completion) {
    if (!inEnginesTurn.getAsBoolean()) {
      return false;
    }
    if (waiting.isEmpty()) {
      offeredNanos = Clock.SYSTEM.nanos();
    }
    if (!standingBy.get() && !standingBy.getAndSet(true)) {
      startStandby();
    }
    return waiting.add(completion);
  }

  private void startStandby() {
    try {
      Daemons.of("leasehold-standby", this::standBy).start();
    } catch (OutOfMemoryError e) {
      standingBy.set(false);
      throw e;
    }
  }

  /** Hears how long callbacks took, wherever they ran. */
  void took(long beganNanos, long endedNanos) {
    long nanos = endedNanos - beganNanos;
    if (nanos >= SLOW_NANOS) {
      long debtNanos =
          Math.max(0, paidNanos - endedNanos) + DEBT_TIMES * Math.min(nanos, LOOK_NANOS);
      paidNanos = endedNanos + Math.min(debtNanos, MOST_DEBT_NANOS);
    }
  }

  /** Runs what the turn completed, and returns whether this is still the engine's thread. */
  boolean runWaiting() {
    if (waiting.isEmpty()) {
      return true;
    }
    long began = Clock.SYSTEM.nanos();
    if (paidNanos - began > FORGIVEN_DEBT_NANOS) {
      passOn();
      return true;
    }
    runningNanos.set(began);
    long now = began;
    for (Runnable next = waiting.poll();
        next != null;
        next = now - began < SLOW_NANOS ? waiting.poll() : null) {
      run(next);
      now = Clock.SYSTEM.nanos();
    }
    took(began, now);
    if (!runningNanos.compareAndSet(began, NONE)) {
      return false;
    }
    passOn();
    return true;
  }

  private static void run(Runnable completion) {
    try {
      completion.run();
    } catch (Throwable failure) {
      Thread thread = Thread.currentThread();
      thread.getUncaughtExceptionHandler().uncaughtException(thread, failure);
    }
  }

  private void passOn() {
    if (!waiting.isEmpty()) {
      pool.accept(waiting);
    }
  }

  private void standBy() {
    do {
      while (!isIdle()) {
        LockSupport.parkNanos(LOOK_NANOS);
        long began = runningNanos.get();
        long now = Clock.SYSTEM.nanos();
        if (began != NONE
            && now - began >= STUCK_NANOS
            && runningNanos.compareAndSet(began, NONE)) {
          took(began, now);
          replaceEnginesThread();
        } else if (now - offeredNanos >= LOOK_NANOS) {
          // The turn itself is held up, by an update or a command.
          passOn();
        }
      }
      standingBy.set(false);
    } while (!isIdle() && !standingBy.getAndSet(true));
  }

  /** The old thread will not come back, so this goes on until one can be started. */
  private void replaceEnginesThread() {
    for (boolean started = false; !started; passOn()) {
      try {
        replaceThread.run();
        started = true;
      } catch (OutOfMemoryError noThread) {
        LockSupport.parkNanos(LOOK_NANOS);
      }
    }
  }

  private boolean isIdle() {
    return waiting.isEmpty()
        && runningNanos.get() == NONE
        && Clock.SYSTEM.nanos() - offeredNanos > STANDBY_IDLE_NANOS;
  }
}
