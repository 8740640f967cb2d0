package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Makes a storage's background threads, and notices that one of their tasks does not end. */
final class DiskThreads {
  private static final long HUNG_NANOS = 10 * Timing.SECOND_NANOS;
  private static final long IDLE = Long.MIN_VALUE;

  private final List<Worker> workers = new CopyOnWriteArrayList<>();

  private static final class Worker extends Thread {
    volatile long beganNanos = IDLE;

    Worker(Runnable task, String name) {
      super(task, name);
    }
  }

  ExecutorService newPool(int threads, String name) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        task -> add(task, name)) {
      @Override
      protected void beforeExecute(Thread thread, Runnable task) {
        ((Worker) thread).beganNanos = Clock.SYSTEM.nanos();
      }

      @Override
      protected void afterExecute(Runnable task, @Nullable Throwable failure) {
        ((Worker) Thread.currentThread()).beganNanos = IDLE;
      }
    };
  }

  private Worker add(Runnable task, String name) {
    Worker worker = new Worker(task, name);
    workers.add(worker);
    return worker;
  }

  boolean isAnyHung() {
    for (Worker worker : workers) {
      long beganNanos = worker.beganNanos;
      if (beganNanos != IDLE && Clock.SYSTEM.nanos() - beganNanos >= HUNG_NANOS) {
        return true;
      }
    }
    return false;
  }
}
