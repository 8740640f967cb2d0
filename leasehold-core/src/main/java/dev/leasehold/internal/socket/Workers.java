package dev.leasehold.internal.socket;

import dev.leasehold.internal.actor.Daemons;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Threads for what must not hold up a node. They are shared by the JVM, and end when idle. */
final class Workers {
  static final Executor RESOLVER = pool("leasehold-resolver");

  /** A TLS handshake takes milliseconds of CPU, and many come at once after a leader changes. */
  static final Executor HANDSHAKES = pool("leasehold-handshake");

  private static final int THREADS = 3;

  private Workers() {}

  /** Its queue holds one task at most for each connection. */
  private static Executor pool(String name) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            THREADS,
            THREADS,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            task -> Daemons.of(name, task));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
