package dev.leasehold.internal.api;

import dev.leasehold.internal.value.UserCode;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The future of an asynchronous call, or a stage that depends on it. A thread that waits for it
 * does the work that completes it, since every callback thread may be waiting too.
 */
class AnswerFuture<T> extends CompletableFuture<T> {
  /** What the callbacks' executor has been or will be given for one call. */
  interface Work {
    /** Returns a future that completes once {@link #help} has something to do. */
    CompletableFuture<?> whenReady();

    /** Does a step, unless another thread has. Returns whether more may follow. */
    boolean help();

    /** Hears that a stage has been derived from the future. */
    void gotStage();
  }

  private final Work work;

  AnswerFuture(Work work) {
    this.work = work;
  }

  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    work.gotStage();
    return new AnswerFuture<>(work);
  }

  @Override
  public T join() {
    for (boolean more = true; more && !isDone(); more = work.help()) {
      try (Pause pause = new Pause()) {
        pause.end.join();
      }
    }
    return super.join();
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    for (boolean more = true; more && !isDone(); more = work.help()) {
      try (Pause pause = new Pause()) {
        pause.end.get();
      }
    }
    return super.get();
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    long startNanos = System.nanoTime();
    long nanos = Math.max(0, unit.toNanos(timeout));
    for (boolean more = true; more && !isDone(); more = work.help()) {
      try (Pause pause = new Pause()) {
        pause.end.get(nanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
      }
    }
    return super.get(nanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
  }

  /** Lasts until there is work or the future is done. Its holder may cancel it or time it out. */
  private final class Pause implements AutoCloseable {
    /** Unhooks the pause from the others, so that waits that time out leave nothing behind. */
    private final CompletableFuture<Boolean> closed = new CompletableFuture<>();

    final CompletableFuture<Boolean> end;

    Pause() {
      UserCode.forbidWaiting();
      end = anyOf(closed, work.whenReady(), AnswerFuture.this).handle((value, failure) -> true);
    }

    @Override
    public void close() {
      closed.complete(true);
    }
  }
}
