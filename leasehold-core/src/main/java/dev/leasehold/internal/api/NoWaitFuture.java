package dev.leasehold.internal.api;

import dev.leasehold.internal.value.UserCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of a call that an update or a procedure made. That code cannot wait for it, even if it
 * is complete: a wait that works while the key is local would hang once the key has moved.
 */
final class NoWaitFuture<T> extends CompletableFuture<T> {
  /** Returns the future that the calling thread may have. */
  static <T> CompletableFuture<T> guard(CompletableFuture<T> future) {
    return UserCode.isRunning() ? NoWaitFuture.following(future) : future;
  }

  private static <T> CompletableFuture<T> following(CompletableFuture<T> future) {
    NoWaitFuture<Boolean> start = new NoWaitFuture<>();
    start.complete(true);
    return start.thenCompose(unused -> future);
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    return new NoWaitFuture<>();
  }

  @Override
  public T join() {
    UserCode.forbidWaiting();
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    UserCode.forbidWaiting();
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    UserCode.forbidWaiting();
    return super.get(timeout, unit);
  }
}
