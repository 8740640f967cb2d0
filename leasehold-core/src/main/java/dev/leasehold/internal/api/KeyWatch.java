package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Watch;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.watch.Watcher;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Watch}, between its caller's threads and the engine's. The newest state counts as shown
 * only while a wait that was given it has not been given up. Until then each new wait gets it.
 */
final class KeyWatch<V> implements Watch<V>, Watcher {
  private static final Logger LOG = LoggerFactory.getLogger(KeyWatch.class);

  private final Gate gate;
  private final Key key;
  private final Codec<V> codec;
  private final Set<WatchWait<?>> waiting = new LinkedHashSet<>(2);
  private @Nullable Value newest;

  /** The waits that were last given {@link #newest}. */
  private List<WatchWait<?>> served = List.of();

  /** An asynchronous wait that may have been given up, and can then serve the next caller. */
  private @Nullable WatchWait<@Nullable V> lastAsync;

  private boolean closed;

  KeyWatch(Gate gate, Key key, Codec<V> codec) {
    this.gate = gate;
    this.key = key;
    this.codec = codec;
  }

  @Override
  public CompletableFuture<@Nullable V> nextAsync() {
    WatchWait<@Nullable V> wait;
    synchronized (this) {
      // A future whose get has timed out must still complete, so a new one each time would pile up.
      if (lastAsync != null && waiting.contains(lastAsync) && lastAsync.reuse()) {
        return NoWaitFuture.guard(lastAsync.future());
      }
      wait =
          new WatchWait<>(state -> gate.calls.decode(key, state, codec), callbacks(), this::gaveUp);
      lastAsync = wait;
    }
    return NoWaitFuture.guard(start(wait));
  }

  private Executor callbacks() {
    return CallbackPool.forCall(gate.settings.callbacks());
  }

  @Override
  public @Nullable V next() throws InterruptedException {
    try {
      return next(Duration.ofNanos(Long.MAX_VALUE));
    } catch (TimeoutException e) {
      throw new AssertionError("292 years have passed", e);
    }
  }

  @Override
  public @Nullable V next(Duration timeout) throws InterruptedException, TimeoutException {
    long nanos = TimeUnit.NANOSECONDS.convert(timeout);
    gate.requireMayBlock();
    CompletableFuture<Value> next =
        start(new WatchWait<>(state -> state, Runnable::run, this::gaveUp));
    try {
      return gate.calls.decode(key, next.get(nanos, TimeUnit.NANOSECONDS), codec);
    } catch (InterruptedException | TimeoutException e) {
      next.cancel(false);
      throw e;
    } catch (ExecutionException e) {
      throw new IllegalStateException("A watch is only ever cancelled", e);
    }
  }

  @Override
  public CompletableFuture<Void> forEach(Consumer<@Nullable V> listener, Executor executor) {
    return forEach(
        listener,
        failure -> LOG.warn("A watch on {} skips a state that it cannot decode", key, failure),
        executor);
  }

  @Override
  public CompletableFuture<Void> forEach(
      Consumer<@Nullable V> listener, Consumer<CodecException> undecodable, Executor executor) {
    Listening listening = new Listening(listener, undecodable, executor);
    listening.awaitNext();
    var unused = listening.ended.whenComplete((none, failure) -> listening.stop());
    return listening.ended;
  }

  /** One {@code forEach}. */
  private final class Listening {
    final CompletableFuture<Void> ended = new CompletableFuture<>();
    private final Consumer<@Nullable V> listener;
    private final Consumer<CodecException> undecodable;
    private final Executor executor;
    private volatile @Nullable CompletableFuture<Value> next;

    Listening(
        Consumer<@Nullable V> listener, Consumer<CodecException> undecodable, Executor executor) {
      this.listener = Objects.requireNonNull(listener, "listener");
      this.undecodable = Objects.requireNonNull(undecodable, "undecodable");
      this.executor = Objects.requireNonNull(executor, "executor");
    }

    void awaitNext() {
      CompletableFuture<Value> state =
          start(new WatchWait<>(found -> found, callbacks(), KeyWatch.this::gaveUp));
      next = state;
      if (ended.isDone()) {
        stop();
      }
      var unused =
          state
              .thenAcceptAsync(this::show, executor)
              .whenComplete(
                  (shown, failure) -> {
                    if (state.isCancelled()) {
                      ended.complete(null);
                    } else if (failure != null) {
                      ended.completeExceptionally(failure);
                    } else if (!ended.isDone()) {
                      awaitNext();
                    }
                  });
    }

    private void show(Value state) {
      V value;
      try {
        value = gate.calls.decode(key, state, codec);
      } catch (CodecException e) {
        undecodable.accept(e);
        return;
      }
      listener.accept(value);
    }

    void stop() {
      Objects.requireNonNull(next).cancel(false);
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> start(WatchWait<T> wait) {
    boolean open;
    boolean first;
    synchronized (this) {
      open = !closed;
      first = open && waiting.add(wait) && waiting.size() == 1;
    }
    if (!open) {
      wait.cancel();
    }
    serve();
    if (first) {
      tellEngine();
    }
    return wait.future();
  }

  private void gaveUp(WatchWait<?> wait) {
    synchronized (this) {
      if (wait.future().isDone()) {
        waiting.remove(wait);
      }
    }
    serve();
  }

  /** Gives the newest state to all that wait, unless it has been shown. */
  private void serve() {
    List<WatchWait<?>> given;
    Value state;
    synchronized (this) {
      state = newest;
      if (state == null || waiting.isEmpty() || !served.stream().allMatch(WatchWait::isGivenUp)) {
        return;
      }
      given = takeWaiting();
      served = given;
    }
    try {
      for (int i = 0; i < given.size(); i++) {
        given.get(i).give(state);
      }
    } catch (RuntimeException | Error e) {
      // The engine that replaces this one finds the state again, for those that still wait.
      synchronized (this) {
        served = List.of();
        waiting.addAll(given);
      }
      throw e;
    }
  }

  private List<WatchWait<?>> takeWaiting() {
    List<WatchWait<?>> taken = new ArrayList<>(waiting);
    waiting.clear();
    lastAsync = null;
    return taken;
  }

  private void tellEngine() {
    gate.env.execute(() -> gate.entrance.watches().changed(this));
  }

  @Override
  public void close() {
    List<WatchWait<?>> ending;
    synchronized (this) {
      closed = true;
      ending = takeWaiting();
    }
    gate.watches.remove(this);
    tellEngine();
    ending.forEach(WatchWait::cancel);
  }

  @Override
  public Key key() {
    return key;
  }

  @Override
  public synchronized boolean isClosed() {
    return closed;
  }

  @Override
  public synchronized boolean wantsState() {
    return !waiting.isEmpty();
  }

  @Override
  public void found(Value value) {
    synchronized (this) {
      if (newest == null || !Arrays.equals(newest.bytes(), value.bytes())) {
        newest = value;
        served = List.of();
      }
    }
    serve();
  }
}
