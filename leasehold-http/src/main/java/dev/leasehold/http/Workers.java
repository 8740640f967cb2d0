package dev.leasehold.http;

import dev.leasehold.internal.actor.Daemons;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The threads for what must not hold up a thread that serves many connections. Idle ones end. */
final class Workers implements AutoCloseable {
  /** Twice the functions that may hang before a member reports that it is not live. */
  private static final int CALLERS = 16;

  private static final int ENCODERS = 4;
  private static final int HISTORY_READERS = 4;
  private static final int WAITING_HISTORY_READS = 64;

  /** They parse bodies and start writes. A thread that starts a write may run its procedure. */
  final ThreadPoolExecutor callers;

  /** They wait for the store. */
  final ThreadPoolExecutor history = pool("history", HISTORY_READERS, WAITING_HISTORY_READS);

  /**
   * They write values as JSON. If they fall behind, the thread that has a value writes it, so that
   * decoded values never pile up.
   */
  final ThreadPoolExecutor encoders = pool("encoder", ENCODERS, ENCODERS);

  Workers(int maxConnections) {
    callers = pool("worker", CALLERS, maxConnections);
    encoders.setRejectedExecutionHandler((task, full) -> task.run());
  }

  private static ThreadPoolExecutor pool(String name, int threads, int waiting) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            threads,
            threads,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(waiting),
            task -> Daemons.of("leasehold-http-" + name, task),
            (task, full) -> {
              throw Fault.BUSY.because("Too many requests are waiting for a thread");
            });
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Returns where to write such values as JSON, given the connection's own thread. */
  Executor forValuesOf(ValueForm<?> form, Executor loop) {
    return task -> (form.likelyCost() > 0 ? encoders : loop).execute(task);
  }

  @Override
  public void close() {
    callers.shutdown();
    encoders.shutdown();
    history.shutdown();
  }
}
