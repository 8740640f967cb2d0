package dev.leasehold.internal.callback;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.protocol.Timing;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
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
 * behind them. A wait for one call takes its answer itself, but a wait for a future that combines
 * several cannot. So a callback that is still running when one of its own calls ends gets a helper
 * thread for that, while there are any. And once nothing moves, more threads take completions from
 * the back of the queue, where those that are waited for usually are. Others take the {@linkplain
 * Completion#isBare bare} ones from all of it.
 */
public final class CallbackPool implements Executor {
  static final int MOST_THREADS = 64;

  static final int MOST_HELPERS = 2 * MOST_THREADS;

  private static final int RUNNING_THREADS = 2;
  private static final int MOST_RELIEVERS = 1024;
  private static final int MOST_SIFTERS = 16;
  private static final long STILL_NANOS = 400 * Timing.MILLISECOND_NANOS;

  /** A fork-join pool of Java 17 stops for good once 32,768 threads have idled out: JDK-8351933. */
  private static final int THREADS_PER_POOL = 1000;

  private static final long IDLE_SECONDS = 2;
  private static final ThreadLocal<@Nullable Running> RUNNING = new ThreadLocal<>();

  private final @Nullable ClassLoader loader = Thread.currentThread().getContextClassLoader();
  private final Deque<Runnable> queue = new ConcurrentLinkedDeque<>();
  private final Runnable runQueued = this::runQueued;

  /**
   * Whether the workers have a task that none has begun. One is enough for any number of
   * completions, since a worker that begins it leaves another before it runs a callback.
   */
  private final AtomicBoolean isAsked = new AtomicBoolean();

  private final AtomicInteger workersMade = new AtomicInteger();
  private final AtomicInteger relievers = new AtomicInteger();
  private final AtomicInteger sifters = new AtomicInteger();
  private final Progress byWorkers = new Progress();
  private final Progress byRelievers = new Progress();
  private final int threadsPerPool;
  private final Executor helpers;
  private volatile ForkJoinPool workers;
  private volatile @Nullable DirectCallbacks direct;

  /** A task that ends a call. It may be run again, and then does nothing. */
  public interface Completion extends Runnable {
    /**
     * Whether no stage has been derived from the call's future. It can then only be waited for, or
     * be a part of another future, as with {@code allOf}.
     */
    boolean isBare();
  }

  /** Callbacks get the context class loader of the thread that calls this. */
  public CallbackPool() {
    this(THREADS_PER_POOL);
  }

  CallbackPool(int threadsPerPool) {
    this.threadsPerPool = threadsPerPool;
    workers = newWorkers();
    helpers =
        new ThreadPoolExecutor(
            0,
            MOST_HELPERS,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            task -> prepare(new Thread(task), loader));
  }

  private ForkJoinPool newWorkers() {
    workersMade.set(0);
    return new ForkJoinPool(
        RUNNING_THREADS,
        pool -> {
          workersMade.incrementAndGet();
          return prepare(new ForkJoinWorkerThread(pool) {}, loader);
        },
        null,
        true,
        0,
        MOST_THREADS,
        1,
        full -> true,
        IDLE_SECONDS,
        TimeUnit.SECONDS);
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
   * Doubles the relievers if completions wait and none has begun of late, or none at the front of
   * the queue for {@code patienceNanos}. One thread calls it now and then.
   */
  public void relieveIfStuck(long nowNanos, long patienceNanos) {
    if (workersMade.get() >= threadsPerPool) {
      workers = newWorkers();
      isAsked.set(false);
    }
    boolean idle = queue.isEmpty();
    long frontNanos = byWorkers.stillFor(nowNanos, idle);
    long backNanos = byRelievers.stillFor(nowNanos, idle);
    if (frontNanos > patienceNanos || Math.min(frontNanos, backNanos) > STILL_NANOS) {
      int running = relievers.get();
      start(this::sift, Math.min(1, MOST_SIFTERS - sifters.get()));
      start(this::relieve, Math.min(Math.max(1, running), MOST_RELIEVERS - running));
    }
  }

  private void start(Runnable task, int threads) {
    for (int i = 0; i < threads; i++) {
      try {
        prepare(new Thread(task), loader).start();
      } catch (OutOfMemoryError noThread) {
        return;
      }
    }
  }

  private void sift() {
    sifters.incrementAndGet();
    try {
      for (Runnable next : queue) {
        if (isBare(next)) {
          run(next);
        }
      }
    } finally {
      sifters.decrementAndGet();
    }
  }

  private static boolean isBare(Runnable task) {
    return task instanceof Completion completion && completion.isBare();
  }

  private void relieve() {
    relievers.incrementAndGet();
    try {
      for (Runnable next = queue.pollLast(); next != null; next = queue.pollLast()) {
        byRelievers.note();
        run(next);
      }
    } finally {
      relievers.decrementAndGet();
    }
  }

  @Override
  public void execute(Runnable completion) {
    DirectCallbacks quicker = direct;
    if (quicker == null || !quicker.offer(completion)) {
      enqueue(completion);
    }
  }

  /** Throws if no thread could be started. The completion is then the caller's again. */
  private void enqueue(Runnable completion) {
    queue.add(completion);
    try {
      askForWorker();
    } catch (RuntimeException | OutOfMemoryError e) {
      if (queue.removeLastOccurrence(completion)) {
        throw e;
      }
    }
  }

  private void askForWorker() {
    if (!isAsked.get() && !isAsked.getAndSet(true)) {
      try {
        workers.execute(runQueued);
      } catch (RuntimeException | OutOfMemoryError e) {
        isAsked.set(false);
        throw e;
      }
    }
  }

  private void askForWorkerOrLeaveToRelievers() {
    try {
      if (!queue.isEmpty()) {
        askForWorker();
      }
    } catch (RuntimeException | OutOfMemoryError noThread) {
      // They come once nothing moves.
    }
  }

  /** Queues them all before it asks, or a worker would sleep between one and the next. */
  private void takeOver(Queue<Runnable> completions) {
    for (Runnable next = completions.poll(); next != null; next = completions.poll()) {
      queue.add(next);
    }
    askForWorkerOrLeaveToRelievers();
  }

  private void runQueued() {
    isAsked.set(false);
    // A worker whose pool has been replaced leaves the rest to the new one.
    while (!queue.isEmpty() && workers.equals(ForkJoinTask.getPool())) {
      Runnable next = queue.poll();
      askForWorkerOrLeaveToRelievers();
      if (next != null) {
        byWorkers.note();
        run(next);
      }
    }
    askForWorkerOrLeaveToRelievers();
  }

  /** From now on, quick callbacks run on the engine's thread; see {@link DirectCallbacks}. */
  public void borrowThreadOf(Node engine) {
    DirectCallbacks quicker =
        new DirectCallbacks(engine::inOwnTurn, engine::replaceThread, this::takeOver);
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
      Runnable once = new Once(completion, new AtomicBoolean());
      enqueue(once);
      // If no helper is to be had, this stage fails, and the next one tries again.
      caller.helped = caller.helped.whenCompleteAsync((done, failure) -> run(once), helpers);
    }
  }

  private void run(Runnable completion) {
    Running running;
    try {
      running = new Running();
      RUNNING.set(running);
    } catch (OutOfMemoryError full) {
      // It has left the queue, so its call would never end.
      completion.run();
      return;
    }
    long beganNanos = Clock.SYSTEM.nanos();
    try {
      completion.run();
    } finally {
      RUNNING.set(null);
      DirectCallbacks quicker = direct;
      if (quicker != null) {
        quicker.took(beganNanos, Clock.SYSTEM.nanos());
      }
      synchronized (running) {
        running.returned = true;
      }
    }
  }

  private record Once(Runnable task, AtomicBoolean taken) implements Completion {
    @Override
    public void run() {
      if (!taken.getAndSet(true)) {
        task.run();
      }
    }

    @Override
    public boolean isBare() {
      return CallbackPool.isBare(task);
    }
  }

  /** When completions last began, as one thread's looks see it. */
  private static final class Progress {
    private volatile boolean moved;
    private long movedNanos;

    void note() {
      if (!moved) {
        moved = true;
      }
    }

    long stillFor(long nowNanos, boolean idle) {
      if (moved || idle) {
        moved = false;
        movedNanos = nowNanos;
      }
      return nowNanos - movedNanos;
    }
  }

  /** One callback, and the work of its helper. */
  private static final class Running {
    private static final CompletableFuture<Boolean> NONE = CompletableFuture.completedFuture(true);

    boolean returned;
    CompletableFuture<Boolean> helped = NONE;
  }
}
