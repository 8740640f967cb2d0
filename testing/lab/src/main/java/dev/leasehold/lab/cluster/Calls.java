package dev.leasehold.lab.cluster;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** How a member's callers use the API. */
public enum Calls {
  /** The asynchronous calls. */
  FUTURES,
  /** The blocking calls, from a pool of platform threads. */
  PLATFORM,
  /** The blocking calls, each from a new virtual thread. */
  VIRTUAL;

  /** As many as a servlet container has by default. */
  private static final int PLATFORM_THREADS = 200;

  /** Returns the threads that make blocking calls. */
  Executor threads() {
    if (this == PLATFORM) {
      return Executors.newFixedThreadPool(PLATFORM_THREADS, task -> new Thread(task, "caller"));
    }
    try {
      return (Executor) Executors.class.getMethod("newVirtualThreadPerTaskExecutor").invoke(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("Virtual threads need Java 21 or later", e);
    }
  }
}
