package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Watch;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.watch.FoundState;
import dev.leasehold.internal.watch.Watcher;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.ArrayList;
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

/**
 * A {@link Watch}, between its caller's threads and the engine's.
 *
 * <p>A state that was found for a wait that was given up may be out of date by the next wait, so
 * the key is read again for that one. If it is given up too, its caller polls faster than the key
 * can be read. The state is then kept for the next poll, and the engine keeps it up to date
 * meanwhile.
 */
final class KeyWatch<V> implements Watch<V>, Watcher {
  private static final Logger LOG = Logs.of(KeyWatch.class);

  private final Gate gate;
  private final Key key;
  private final Codec<V> codec;
  private final Set<WatchWait<?>> waiting = new LinkedHashSet<>(2);
  private final WatchedStates states = new WatchedStates();
  private boolean rereading;

  /** Whether a wait has begun since the last read. It may be over before the engine hears of it. */
  private boolean asked;

  private @Nullable WatchListener listening;

  /** The newest state, while it is kept for a caller that polls. */
  private @Nullable Value kept;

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
          new WatchWait<>(
              state -> gate.calls.decode(key, state, codec), callbacks(), this::changed);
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
        start(new WatchWait<>(state -> state, Runnable::run, this::changed));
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
    Objects.requireNonNull(listener, "listener");
    Objects.requireNonNull(undecodable, "undecodable");
    Objects.requireNonNull(executor, "executor");
    WatchListener begun =
        new WatchListener(this, state -> show(state, listener, undecodable), executor);
    synchronized (this) {
      if (!closed && listening != null && !listening.ended.isDone()) {
        throw new IllegalStateException(
            "This watch on " + key + " has a listener already. Open a watch for each listener");
      }
      listening = begun;
    }
    gate.watches.follow(begun);
    begun.begin();
    return begun.ended;
  }

  private void show(
      Value state, Consumer<@Nullable V> listener, Consumer<CodecException> undecodable) {
    V value;
    try {
      value = gate.calls.decode(key, state, codec);
    } catch (CodecException e) {
      undecodable.accept(e);
      return;
    }
    listener.accept(value);
  }

  WatchWait<Value> newWait() {
    return new WatchWait<>(found -> found, callbacks(), this::changed);
  }

  private <T extends @Nullable Object> CompletableFuture<T> start(WatchWait<T> wait) {
    start(wait, false);
    return wait.future();
  }

  /** {@code isRepeat} says that an earlier try has thrown, at any point. */
  void start(WatchWait<?> wait, boolean isRepeat) {
    boolean open;
    boolean first;
    synchronized (this) {
      open = !closed;
      asked = open;
      first = open && wait.given() == null && waiting.add(wait) && waiting.size() == 1;
    }
    if (!open) {
      wait.cancel();
    }
    serve();
    if (first || isRepeat) {
      tellEngine();
    }
  }

  private void changed(WatchWait<?> wait) {
    synchronized (this) {
      if (wait.future().isDone()) {
        waiting.remove(wait);
      }
    }
    serve();
  }

  /** Sees that those who wait get the newest state, unless the caller has got it. */
  private void serve() {
    Value state;
    List<WatchWait<?>> given;
    synchronized (this) {
      if (waiting.isEmpty() || rereading) {
        return;
      } else if (!states.hasNews()) {
        kept = null;
        return;
      }
      state = kept;
      rereading = state == null;
      given = rereading ? List.of() : takeForNewest();
    }
    if (state == null) {
      tellEngine();
    } else {
      give(state, given);
    }
  }

  private List<WatchWait<?>> takeForNewest() {
    List<WatchWait<?>> given = takeWaiting();
    states.giveNewest(given.stream().map(wait -> wait.audience).toList());
    return given;
  }

  private void give(Value state, List<WatchWait<?>> given) {
    try {
      for (int i = 0; i < given.size(); i++) {
        given.get(i).give(state);
      }
    } catch (RuntimeException | Error e) {
      // The engine that replaces this one finds the state again, for those that still wait.
      synchronized (this) {
        states.takeBack();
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
      rereading = false;
      kept = null;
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
    return asked || !waiting.isEmpty() || rereading || (kept != null && states.hasNews());
  }

  @Override
  public synchronized boolean wantsReread() {
    return rereading;
  }

  @Override
  public void found(FoundState state) {
    Value value = state.value;
    byte[] digest = state.digest();
    List<WatchWait<?>> given;
    synchronized (this) {
      kept = rereading || (kept != null && states.hasNews()) ? value : null;
      rereading = false;
      asked = false;
      states.found(digest);
      given = states.hasNews() && !waiting.isEmpty() ? takeForNewest() : List.of();
    }
    give(value, given);
  }

  @Override
  public synchronized void lostTrack() {
    asked = false;
    kept = null;
  }
}
