package dev.leasehold.internal.api;

import dev.leasehold.internal.member.Tuning;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Tells a caller that its call was refused. It gets a future that has failed already, so refusals
 * form no queue, and their callbacks slow the thread that makes too many calls. But a callback that
 * retries would then recurse until its stack overflowed, so its refusal comes after a pause.
 */
final class Refusals {
  private static final int DEEP_FRAMES = 256;

  /** Counting frames is slow, so it is done for about one refusal in this many. */
  private static final int SAMPLED = 16;

  private static final ThreadLocal<Boolean> IN_FAILURES_CALLBACK =
      ThreadLocal.withInitial(() -> false);

  private Refusals() {}

  /** Runs the completion of a refused call, now or later. */
  static void deliver(Runnable completion, Executor callbacks) {
    if (IN_FAILURES_CALLBACK.get() || isDeep()) {
      CompletableFuture.delayedExecutor(
              Tuning.LONGEST_PAUSE_NANOS,
              TimeUnit.NANOSECONDS,
              task -> CallFuture.run(task, callbacks))
          .execute(completion);
    } else {
      completion.run();
    }
  }

  /** Fails a future, and runs its callbacks. */
  static void fail(CompletableFuture<?> future, Throwable failure) {
    boolean outer = IN_FAILURES_CALLBACK.get();
    IN_FAILURES_CALLBACK.set(true);
    try {
      future.completeExceptionally(failure);
    } finally {
      IN_FAILURES_CALLBACK.set(outer);
    }
  }

  private static boolean isDeep() {
    return ThreadLocalRandom.current().nextInt(SAMPLED) == 0
        && StackWalker.getInstance().walk(frames -> frames.skip(DEEP_FRAMES).findAny().isPresent());
  }
}
