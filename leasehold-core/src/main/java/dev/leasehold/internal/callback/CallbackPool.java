package dev.leasehold.internal.callback;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.net.Node;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The threads on which one member's futures complete. Two run at a time, and one is added while a
 * callback waits for a future or a blocking call, up to {@link #MOST_THREADS}. Idle ones end.
 *
 * <p>A bound alone would deadlock once every thread waited for a future whose completion is queued
 * behind them. So a callback that is still running when one of its own calls ends gets one helper
 * thread for that. It keeps its place until the helper is done, which bounds the helpers too. A
 * wait for another call takes its answer itself, unless it is for a future that combines several.
 * For that case, threads are added once nothing has moved for longer than a call may take.
 */
public final class CallbackPool implements Executor {
  static final int MOST_THREADS = 64;

  private static final int RUNNING_THREADS = 2;
  private static final int MOST_RELIEVERS = 1024;
  private static final long IDLE_SECONDS = 2;
  private static final ThreadLocal<@Nullable Running> RUNNING = new ThreadLocal<>();

  private final Workers workers;
  private final Executor helpers;
  private final AtomicInteger relievers = new AtomicInteger();

  /** Whether a worker has begun a completion since the last look, and when a look last saw so. */
  private volatile boolean moved;

  private long movedNanos;
  private volatile @Nullable DirectCallbacks direct;

  /** Callbacks get the context class loader of the thread that calls this. */
  public CallbackPool() {

    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    workers = new Workers(loader);
    helpers =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            task -> prepare(new Thread(task), loader));
  }

  private static <T extends Thread> T prepare(T thread, @Nullable ClassLoader loader) {
    thread.setName("leasehold-callback");
    thread.setDaemon(true);
    thread.setContextClassLoader(loader);
    return thread;
  }

  /** Returns where to complete a call that this thread is making, given the member's executor. */
  public static Executor forCall(Executor callbacks) {
    if (!(callbacks instanceof CallbackPool pool)) {
      return callbacks;
    }
    Running caller = RUNNING.get();
    return caller == null ? pool : completion -> pool.completeFor(caller, completion);
  }

  /**
   * Doubles the threads if completions wait, and none has begun for so long. One thread calls it
   * now and then.
   */
  public void relieveIfStuck(long nowNanos, long patienceNanos) {
    if (moved || !workers.hasQueuedSubmissions()) {
      moved = false;
      movedNanos = nowNanos;
    } else if (nowNanos - movedNanos > patienceNanos) {
      int more = Math.min(MOST_THREADS + relievers.get(), MOST_RELIEVERS - relievers.get());
      relievers.addAndGet(more);
      for (int i = 0; i < more; i++) {
        helpers.execute(this::relieve);
      }
    }
  }

  private void relieve() {
    for (ForkJoinTask<?> task = workers.take(); task != null; task = workers.take()) {
      task.quietlyInvoke();
    }
    relievers.decrementAndGet();
  }

  @Override
  public void execute(Runnable completion) {
    DirectCallbacks quicker = direct;
    if (quicker == null || !quicker.offer(completion)) {
      enqueue(completion);
    }
  }

  private void enqueue(Runnable completion) {
    workers.execute(() -> run(completion));
  }

  /** From now on, quick callbacks run on the engine's thread; see {@link DirectCallbacks}. */
  public void borrowThreadOf(Node engine) {
    DirectCallbacks quicker = new DirectCallbacks(engine, this::enqueue);
    engine.afterEachTurn(quicker::runWaiting);
    direct = quicker;
  }

  private void completeFor(Running caller, Runnable completion) {
    synchronized (caller) {
      if (caller.returned) {
        execute(completion);
        return;
      }
      // The helper may itself be waiting for this, so whichever thread comes first runs it.
      AtomicBoolean taken = new AtomicBoolean();
      Runnable once =
          () -> {
            if (!taken.getAndSet(true)) {
              completion.run();
            }
          };
      enqueue(once);
      caller.helped =
          caller.helped == null
              ? CompletableFuture.runAsync(() -> run(once), helpers)
              : caller.helped.whenCompleteAsync((done, failure) -> run(once), helpers);
    }
  }

  private void run(Runnable completion) {
    if (!moved && ForkJoinTask.inForkJoinPool()) {
      moved = true;
    }
    Running running = new Running();
    RUNNING.set(running);
    long beganNanos = Clock.SYSTEM.nanos();
    try {
      completion.run();
    } finally {
      RUNNING.set(null);
      DirectCallbacks quicker = direct;
      if (quicker != null) {
        quicker.took(beganNanos, Clock.SYSTEM.nanos());
      }
      CompletableFuture<Void> helped;
      synchronized (running) {
        running.returned = true;
        helped = running.helped;
      }
      if (helped != null) {
        helped.join();
      }
    }
  }

  private static final class Workers extends ForkJoinPool {
    Workers(@Nullable ClassLoader loader) {
      super(
          RUNNING_THREADS,
          pool -> prepare(new ForkJoinWorkerThread(pool) {}, loader),
          null,
          true,
          0,
          MOST_THREADS,
          1,
          full -> true,
          IDLE_SECONDS,
          TimeUnit.SECONDS);
    }

    @Nullable ForkJoinTask<?> take() {
      return pollSubmission();
    }
  }

  /** One callback, from its start until its helper has finished. */
  private static final class Running {
    boolean returned;
    @Nullable CompletableFuture<Void> helped;
  }
}
