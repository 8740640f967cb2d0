package dev.leasehold.internal.value;

import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Knows whether the calling thread is inside an update or a procedure, of any member in this JVM.
 * Every read asks, so a counter for each stripe of threads answers first. Only a thread that shares
 * its stripe with such code looks at its thread-local, which a virtual thread would have to
 * allocate.
 */
public final class UserCode {
  private static final int STRIPES = 256;
  private static final int INTS_IN_CACHE_LINE = 16;
  private static final AtomicIntegerArray RUNS =
      new AtomicIntegerArray(STRIPES * INTS_IN_CACHE_LINE);
  private static final ThreadLocal<Boolean> RUNNING = new ThreadLocal<>();

  private UserCode() {}

  public static boolean isRunning() {
    return RUNS.getPlain(stripe()) != 0 && Boolean.TRUE.equals(RUNNING.get());
  }

  /** Throws if the thread is inside such code. */
  public static void forbidWaiting() {
    if (isRunning()) {
      throw new IllegalStateException(
          "An update, a command or a transaction must not make a blocking call or wait for an"
              + " asynchronous one. Read before it, or make the key part of a transaction");
    }
  }

  /** Returns what {@link #leave} needs. Such code can run another member's in its own thread. */
  static boolean enter() {
    boolean nested = isRunning();
    RUNNING.set(true);
    RUNS.incrementAndGet(stripe());
    return nested;
  }

  static void leave(boolean nested) {
    RUNNING.set(nested);
    RUNS.decrementAndGet(stripe());
  }

  private static int stripe() {
    return (int) (Thread.currentThread().getId() & (STRIPES - 1)) * INTS_IN_CACHE_LINE;
  }
}
