package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.IndexCall;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Stopwatch;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Scan;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One call, as its caller holds it. It turns the engine's answer into the caller's, on the executor
 * that it was given, where it also returns the call's share of the limits.
 */
final class CallFuture<A, T> implements Completion<A>, CallbackPool.Completion, AnswerFuture.Work {
  /** Completes a blocking call, whose thread only waits. */
  static final Executor AT_ONCE = Runnable::run;

  @SuppressWarnings("rawtypes") // A class literal has no type arguments.
  private static final AtomicReferenceFieldUpdater<CallFuture, Step> STEP =
      AtomicReferenceFieldUpdater.newUpdater(CallFuture.class, Step.class, "step");

  private enum Step {
    WAITING,
    /** The engine never saw it, so it holds no share of the limits. */
    REFUSED,
    ANSWERED,
    DELIVERED
  }

  final CompletableFuture<T> future;
  final long number;
  final int bytes;
  final long deadlineNanos;

  final Stopwatch watch;

  /** Null once it has been reported, since it would keep its arguments in memory. */
  private @Nullable PreparedCall<A, ?> unreported;

  private final CallsInFlight calls;
  private final @Nullable Stamp stamp;
  private final @Nullable PreparedWrite<?> write;
  private final Function<A, T> decode;
  private final Executor executor;

  // Set by whoever answers first, and read on the executor.
  private @Nullable A answer;
  private @Nullable RuntimeException failure;
  private int answerBytes;
  private volatile boolean hasStage;
  private volatile Step step = Step.WAITING;
  private volatile @Nullable CompletableFuture<Boolean> awaited;

  CallFuture(
      CallsInFlight calls,
      PreparedCall<A, ?> call,
      long startNanos,
      long deadlineNanos,
      Function<A, T> decode,
      Executor executor) {
    this.calls = calls;
    watch = new Stopwatch(Phase.CALLER, startNanos);
    unreported = call;
    this.deadlineNanos = deadlineNanos;
    this.decode = decode;
    this.executor = executor;
    future = executor == AT_ONCE ? new CompletableFuture<>() : new AnswerFuture<>(this);
    number = calls.nextNumber();
    bytes = call.bytes();
    stamp = call.stamp();
    write = (Object) call.pending() instanceof PreparedWrite<?> prepared ? prepared : null;
  }

  boolean isAnswered() {
    return step != Step.WAITING;
  }

  @Override
  public void gotStage() {
    hasStage = true;
  }

  @Override
  public boolean isBare() {
    return !hasStage;
  }

  @Override
  public boolean help() {
    run();
    return false;
  }

  @Override
  public synchronized CompletableFuture<?> whenReady() {
    CompletableFuture<Boolean> signal = awaited != null ? awaited : new CompletableFuture<>();
    awaited = signal;
    return isAnswered() ? CompletableFuture.completedFuture(true) : signal;
  }

  @Override
  public boolean succeed(A result) {
    return end(result, null);
  }

  @Override
  public boolean fail(RuntimeException cause) {
    return end(null, cause);
  }

  /** Ends the call without the engine, which may yet run it. */
  void abandon(String reason) {
    fail(
        stamp == null
            ? new NotAppliedException(reason)
            : new OutcomeUnknownException(reason, stamp.givenId()));
  }

  /** Ends a call that the engine will never see. A retry leaves an unknown outcome unknown. */
  void refuse(String reason) {
    failure =
        stamp != null && stamp.retriesUnknown()
            ? new OutcomeUnknownException(reason, stamp.givenId())
            : new NotAppliedException(reason);
    step = Step.REFUSED;
    if (executor == AT_ONCE) {
      run();
    } else {
      Refusals.deliver(this, executor);
    }
  }

  private boolean end(@Nullable A result, @Nullable RuntimeException cause) {
    int resultBytes = result instanceof Value value ? value.size() : pageBytes(result);
    if (!calls.answer(this, resultBytes)) {
      return false;
    }
    answer = result;
    failure = cause;
    answerBytes = resultBytes;
    step = Step.ANSWERED;
    CompletableFuture<Boolean> signal = awaited;
    if (signal != null) {
      signal.complete(true);
    }
    run(this, executor);
    return true;
  }

  private static int pageBytes(@Nullable Object result) {
    if (result instanceof Scan.Page page) {
      return page.items().stream().mapToInt(item -> Value.of(item.row().value()).size()).sum();
    }
    return result instanceof IndexCall.Result page ? page.size() : 0;
  }

  /** Runs a completion on the user's executor. */
  static void run(Runnable completion, Executor executor) {
    try {
      executor.execute(completion);
    } catch (RuntimeException | OutOfMemoryError e) {
      // It has shut down or cannot start a thread, and the caller must hear the outcome all the
      // same.
      completion.run();
    }
  }

  /** Gives the caller its answer, if there is one and no other thread has. */
  @Override
  @SuppressWarnings("NullAway") // With no failure there is an answer.
  public void run() {
    if (STEP.compareAndSet(this, Step.ANSWERED, Step.DELIVERED)) {
      calls.leave(this, answerBytes);
    } else if (!STEP.compareAndSet(this, Step.REFUSED, Step.DELIVERED)) {
      return;
    }
    if (failure != null && write != null) {
      failure = write.told(failure);
    }
    if (executor != AT_ONCE) {
      report();
    }
    try {
      if (failure == null) {
        future.complete(decode.apply(answer));
      } else {
        calls.failed(failure);
        Refusals.fail(future, failure);
      }
    } catch (Throwable e) {
      future.completeExceptionally(e);
    }
    answer = null;
  }

  /** A blocking call's own thread does this, so that listeners never run in the engine's turn. */
  void report() {
    PreparedCall<A, ?> call = unreported;
    unreported = null;
    if (call != null) {
      calls.reports.ended(call, watch, answerBytes, failure);
    }
  }

  /** Cheaper than the identity's. */
  @Override
  public int hashCode() {
    return (int) number;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other;
  }
}
