package dev.leasehold.internal.value;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Knows whether the calling thread is inside an update or a procedure, of any member in this JVM.
 * Every read asks. Such code mostly runs on Netty's kind of thread, so for the service's own
 * threads the answer is a type check and a counter, with no thread-local map to allocate.
 */
public final class UserCode {
  private static final FastThreadLocal<Boolean> RUNNING = new FastThreadLocal<>();

  /** How many of the service's own threads are in such code, in a turn that they took. */
  private static final AtomicInteger ON_CALLERS = new AtomicInteger();

  private UserCode() {}

  public static boolean isRunning() {
    return (Thread.currentThread() instanceof FastThreadLocalThread || ON_CALLERS.get() > 0)
        && Boolean.TRUE.equals(RUNNING.getIfExists());
  }

  /** Throws if the thread is inside such code. */
  public static void forbidWaiting() {
    if (isRunning()) {
      throw new IllegalStateException(
          "An update, a command or a transaction must not make a blocking call or wait for an"
              + " asynchronous one. Read before it, or make the key part of a transaction");
    }
  }

  static void setRunning(boolean running) {
    if (!(Thread.currentThread() instanceof FastThreadLocalThread)) {
      ON_CALLERS.addAndGet(running ? 1 : -1);
    }
    RUNNING.set(running);
  }
}
