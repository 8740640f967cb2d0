package dev.leasehold.internal.value;

import io.netty.util.concurrent.FastThreadLocal;
import io.netty.util.concurrent.FastThreadLocalThread;

/**
 * Knows whether the calling thread is inside an update or a procedure, of any member in this JVM.
 * Every read asks. Such code runs only on Netty's kind of thread, so for the service's own threads
 * the answer is one type check, with no thread-local map to allocate.
 */
public final class UserCode {
  private static final FastThreadLocal<Boolean> RUNNING = new FastThreadLocal<>();

  private UserCode() {}

  public static boolean isRunning() {
    return Thread.currentThread() instanceof FastThreadLocalThread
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
    RUNNING.set(running);
  }
}
