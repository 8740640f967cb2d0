package dev.leasehold.internal.api;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of an asynchronous call, or a stage that depends on it. A thread that waits for it
 * takes the call's answer itself, since every callback thread may be waiting too.
 */
final class AnswerFuture<T> extends CompletableFuture<T> {
  private final CallFuture<?, ?> call;

  AnswerFuture(CallFuture<?, ?> call) {
    this.call = call;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new AnswerFuture<>(call);
  }

  @Override
  public T join() {
    if (!isDone()) {
      answeredOrDone().join();
      call.run();
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    if (!isDone()) {
      answeredOrDone().get();
      call.run();
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    long startNanos = System.nanoTime();
    if (!isDone()) {
      answeredOrDone().get(timeout, unit);
      call.run();
    }
    return super.get(
        Math.max(0, unit.toNanos(timeout)) - (System.nanoTime() - startNanos),
        TimeUnit.NANOSECONDS);
  }

  /** Its holder may also cancel it, or give it a timeout of its own. */
  private CompletableFuture<?> answeredOrDone() {
    return anyOf(call.whenAnswered(), handle((value, failure) -> true));
  }
}
