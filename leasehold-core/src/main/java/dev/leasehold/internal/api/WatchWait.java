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
 * One wait for a watch's next state. It notices when its caller gives up, on its future or on any
 * stage that follows from it, so that the watch can keep the state for the next wait.
 */
final class WatchWait<T extends @Nullable Object> {
  private enum Caller {
    WAITING,

    /** Its {@code get} has timed out or was interrupted. It may ask the same future again. */
    AWAY,

    /** It has completed or cancelled a future itself, as {@code orTimeout} does. */
    GONE
  }

  private final Stage<T> future = new Stage<>();
  private final Function<Value, T> decode;
  private final Executor executor;
  private final Consumer<WatchWait<?>> onGiveUp;
  private volatile Caller caller = Caller.WAITING;

  WatchWait(Function<Value, T> decode, Executor executor, Consumer<WatchWait<?>> onGiveUp) {
    this.decode = decode;
    this.executor = executor;
    this.onGiveUp = onGiveUp;
  }

  CompletableFuture<T> future() {
    return future;
  }

  boolean isGivenUp() {
    return caller != Caller.WAITING;
  }

  /** Takes it up again for a new caller, if it was given up and is still open. */
  boolean reuse() {
    boolean free = isGivenUp() && !future.isDone();
    if (free) {
      caller = Caller.WAITING;
    }
    return free;
  }

  void give(Value state) {
    CallFuture.run(() -> future.settle(() -> decode.apply(state)), executor);
  }

  void cancel() {
    CallFuture.run(() -> future.cancel(false), executor);
  }

  private void giveUp(Caller how) {
    if (caller != Caller.GONE) {
      caller = how;
    }
    onGiveUp.accept(this);
  }

  /** The caller asks the future again. */
  private void cameBack() {
    if (caller == Caller.AWAY) {
      caller = Caller.WAITING;
    }
  }

  private final class Stage<U extends @Nullable Object> extends CompletableFuture<U> {
    @Override
    public <X> CompletableFuture<X> newIncompleteFuture() {
      return new Stage<>();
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
        giveUp(Caller.GONE);
      }
      return ended;
    }

    @Override
    public U get() throws InterruptedException, ExecutionException {
      cameBack();
      try {
        return super.get();
      } catch (InterruptedException e) {
        giveUp(Caller.AWAY);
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
        giveUp(Caller.AWAY);
        throw e;
      }
    }

    @Override
    public U join() {
      cameBack();
      return super.join();
    }
  }
}
