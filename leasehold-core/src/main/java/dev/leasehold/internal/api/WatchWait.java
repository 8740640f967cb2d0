package dev.leasehold.internal.api;

import dev.leasehold.internal.value.Value;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One wait for a watch's next state. It notices when its caller gives up, on its future and on
 * every stage that follows from it, so that the watch can keep the state for the next wait.
 */
final class WatchWait<T extends @Nullable Object> {
  final Audience audience = new Audience();

  private final Stage<T> future;
  private final Function<Value, T> decode;
  private final Errands errands;
  private final Consumer<WatchWait<?>> onChange;
  private volatile @Nullable Value given;

  /** {@code onChange} hears that a caller has given up, or has come back. */
  WatchWait(Function<Value, T> decode, Executor executor, Consumer<WatchWait<?>> onChange) {
    this.decode = decode;
    errands = new Errands(executor);
    future = new Stage<>(audience.root);
    this.onChange = onChange;
  }

  CompletableFuture<T> future() {
    return future;
  }

  /** Takes it up again for a new caller, if it was given up and is still open. */
  boolean reuse() {
    return audience.isEmpty() && !future.isDone() && audience.heed(audience.root);
  }

  void give(Value state) {
    given = state;
    errands.execute(() -> future.settle(() -> decode.apply(state)));
  }

  /** Returns the state that is on its way to the future, or has reached it. */
  @Nullable Value given() {
    return given;
  }

  void cancel() {
    errands.execute(() -> future.cancel(false));
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A method that sets a timeout returns this.
  private final class Stage<U extends @Nullable Object> extends AnswerFuture<U> {
    private final Audience.Seat seat;

    Stage(Audience.Seat seat) {
      super(errands);
      this.seat = seat;
    }

    @Override
    public <X> CompletableFuture<X> newIncompleteFuture() {
      errands.gotStage();
      return new Stage<>(audience.follow(seat));
    }

    @Override
    public CompletableFuture<U> orTimeout(long timeout, TimeUnit unit) {
      audience.setTimeout(() -> super.orTimeout(timeout, unit));
      return this;
    }

    @Override
    public CompletableFuture<U> completeOnTimeout(U value, long timeout, TimeUnit unit) {
      audience.setTimeout(() -> super.completeOnTimeout(value, timeout, unit));
      return this;
    }

    private void leave() {
      audience.leave(seat);
      onChange.accept(WatchWait.this);
    }

    private void cameBack() {
      if (audience.heed(seat)) {
        onChange.accept(WatchWait.this);
      }
    }

    void settle(Supplier<U> outcome) {
      try {
        super.complete(outcome.get());
      } catch (Throwable e) {
        super.completeExceptionally(e);
      }
    }

    @Override
    public boolean complete(U value) {
      return overruled(super.complete(value));
    }

    @Override
    public boolean completeExceptionally(Throwable failure) {
      return overruled(super.completeExceptionally(failure));
    }

    @Override
    public boolean cancel(boolean mayInterrupt) {
      return overruled(super.cancel(mayInterrupt));
    }

    private boolean overruled(boolean ended) {
      if (ended) {
        audience.overrule(seat, future.isDone());
        onChange.accept(WatchWait.this);
      }
      return ended;
    }

    @Override
    public U get() throws InterruptedException, ExecutionException {
      cameBack();
      try {
        return super.get();
      } catch (InterruptedException e) {
        leave();
        throw e;
      }
    }

    @Override
    public U get(long timeout, TimeUnit unit)
        throws InterruptedException, ExecutionException, TimeoutException {
      cameBack();
      try {
        return super.get(timeout, unit);
      } catch (InterruptedException | TimeoutException e) {
        leave();
        throw e;
      }
    }

    @Override
    public U getNow(U ifAbsent) {
      if (!isDone()) {
        return ifAbsent;
      }
      cameBack();
      return super.getNow(ifAbsent);
    }

    @Override
    public U join() {
      cameBack();
      return super.join();
    }
  }
}
