package dev.leasehold.internal.socket;

import dev.leasehold.internal.actor.Daemons;
import java.util.Comparator;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Threads for what must not hold up a node. They are shared by the JVM, and end when idle. */
final class Workers {
  static final Executor RESOLVER = pool("leasehold-resolver", new LinkedBlockingQueue<>());

  static final int THREADS = 3;
  private static final AtomicLong STEPS = new AtomicLong();
  private static final Comparator<Step> FURTHEST_FIRST =
      Comparator.comparingInt(Step::stage).reversed().thenComparingLong(Step::number);

  private static final Executor HANDSHAKES =
      pool(
          "leasehold-handshake",
          new PriorityBlockingQueue<>(
              THREADS, Comparator.comparing(Step.class::cast, FURTHEST_FIRST)));

  private record Step(int stage, long number, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private Workers() {}

  /**
   * Runs a step of a TLS handshake. Each takes milliseconds of CPU, and hundreds come at once to a
   * new member or leader. Later stages go first, or all would be half done when their time is up.
   */
  static void shakeHands(int stage, Runnable work) {
    HANDSHAKES.execute(new Step(stage, STEPS.incrementAndGet(), work));
  }

  /** Its queue holds one task at most for each connection. */
  private static Executor pool(String name, BlockingQueue<Runnable> queue) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREADS, THREADS, 1, TimeUnit.SECONDS, queue, task -> Daemons.of(name, task));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
