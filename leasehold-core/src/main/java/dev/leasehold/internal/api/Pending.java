package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.caller.Completion;
import dev.leasehold.internal.peer.Stamp;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call, as its caller holds it. It returns the call's share of the in-flight limit, and turns
 * the engine's answer into the caller's on a thread other than the engine's.
 */
final class Pending<A, T> implements Completion<A> {
  final CompletableFuture<T> future = new CompletableFuture<>();

  /** Empties when the call ends, so that the gate's list of deadlines keeps no answer alive. */
  final Gate.Watch watch;

  private final @Nullable Stamp stamp;
  private final Gate gate;
  private final int weight;
  private final Function<A, T> decode;
  private final Executor executor;

  Pending(
      Gate gate,
      int weight,
      long deadlineNanos,
      @Nullable Stamp stamp,
      Function<A, T> decode,
      Executor executor) {
    this.stamp = stamp;
    watch = new Gate.Watch(deadlineNanos, new AtomicReference<>(this));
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

  /** Ends the call without the engine, which may yet run it. */
  void abandon(String reason) {
    fail(
        stamp == null
            ? new NotAppliedException(reason)
            : new OutcomeUnknownException(reason, stamp.id()));
  }

  /** Ends a call that the engine will never see. A retry leaves an unknown outcome unknown. */
  void refuse(String reason) {
    if (stamp != null && stamp.retriesUnknown()) {
      abandon(reason);
    } else {
      fail(new NotAppliedException(reason));
    }
  }

  private boolean end(Runnable complete, @Nullable RuntimeException failure) {
    if (watch.pending().getAndSet(null) == null) {
      return false;
    }
    gate.leave(weight, failure);
    try {
      executor.execute(complete);
    } catch (RuntimeException | OutOfMemoryError e) {
      // The user's executor has shut down or cannot start a thread, and the caller must hear the
      // outcome all the same.
      complete.run();
    }
    return true;
  }
}
