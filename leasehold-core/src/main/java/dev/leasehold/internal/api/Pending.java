package dev.leasehold.internal.api;

import dev.leasehold.internal.caller.Completion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call, as its caller holds it. It returns the call's share of the in-flight limit, and turns
 * the engine's answer into the caller's on a thread other than the engine's.
 */
final class Pending<A, T> implements Completion<A> {
  final CompletableFuture<T> future = new CompletableFuture<>();

  private final AtomicBoolean ended = new AtomicBoolean();
  private final Gate gate;
  private final int weight;
  private final Function<A, T> decode;
  private final Executor executor;

  Pending(Gate gate, int weight, Function<A, T> decode, Executor executor) {
    this.gate = gate;
    this.weight = weight;
    this.decode = decode;
    this.executor = executor;
  }

  @Override
  public boolean succeed(A answer) {
    return end(
        () -> {
          try {
            future.complete(decode.apply(answer));
          } catch (Throwable e) {
            future.completeExceptionally(e);
          }
        },
        null);
  }

  @Override
  public boolean fail(RuntimeException failure) {
    return end(() -> future.completeExceptionally(failure), failure);
  }

  private boolean end(Runnable complete, @Nullable RuntimeException failure) {
    if (ended.getAndSet(true)) {
      return false;
    }
    gate.leave(weight, failure);
    try {
      executor.execute(complete);
    } catch (java.util.concurrent.RejectedExecutionException e) {
      // The user's executor has shut down, and the caller must hear the outcome all the same.
      complete.run();
    }
    return true;
  }
}
