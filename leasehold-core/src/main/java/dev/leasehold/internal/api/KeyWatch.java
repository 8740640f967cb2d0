package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Watch;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.watch.Watcher;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link Watch}, between its caller's threads and the engine's. */
final class KeyWatch<V> implements Watch<V>, Watcher {
  private final Gate gate;
  private final Key key;
  private final Codec<V> codec;
  private @Nullable CompletableFuture<Value> wanted;
  private @Nullable Value last;
  private boolean closed;

  KeyWatch(Gate gate, Key key, Codec<V> codec) {
    this.gate = gate;
    this.key = key;
    this.codec = codec;
  }

  @Override
  public CompletableFuture<@Nullable V> nextAsync() {
    CompletableFuture<@Nullable V> next = new CompletableFuture<>();
    Executor callbacks = CallbackPool.forCall(gate.settings.callbacks());
    var unused =
        want()
            .whenCompleteAsync(
                (value, cancelled) -> complete(next, value),
                task -> CallFuture.run(task, callbacks));
    return NoWaitFuture.guard(next);
  }

  private void complete(CompletableFuture<@Nullable V> next, @Nullable Value value) {
    try {
      if (value == null) {
        next.cancel(false);
      } else {
        next.complete(value.decode(codec));
      }
    } catch (Throwable e) {
      next.completeExceptionally(e);
    }
  }

  @Override
  public @Nullable V next() throws InterruptedException {
    gate.requireMayBlock();
    try {
      return want().get().decode(codec);
    } catch (ExecutionException e) {
      throw new IllegalStateException("A watch is only ever cancelled", e);
    }
  }

  @Override
  public CompletableFuture<Void> forEach(Consumer<@Nullable V> listener, Executor executor) {
    CompletableFuture<Void> ended = new CompletableFuture<>();
    giveNext(Objects.requireNonNull(listener), Objects.requireNonNull(executor), ended);
    return ended;
  }

  private void giveNext(
      Consumer<@Nullable V> listener, Executor executor, CompletableFuture<Void> ended) {
    CompletableFuture<@Nullable V> next = nextAsync();
    var unused =
        next.thenAcceptAsync(listener, executor)
            .whenComplete(
                (given, failure) -> {
                  if (failure == null) {
                    giveNext(listener, executor, ended);
                  } else if (next.isCancelled()) {
                    ended.complete(null);
                  } else {
                    ended.completeExceptionally(failure);
                  }
                });
  }

  private CompletableFuture<Value> want() {
    CompletableFuture<Value> next;
    synchronized (this) {
      if (wanted == null) {
        wanted = new CompletableFuture<>();
      }
      next = wanted;
      if (closed) {
        next.cancel(false);
      }
    }
    tellEngine();
    return next;
  }

  private void tellEngine() {
    gate.env.execute(() -> gate.entrance.watches().changed(this));
  }

  @Override
  public void close() {
    CompletableFuture<Value> waiting;
    synchronized (this) {
      closed = true;
      waiting = wanted;
    }
    gate.watches.remove(this);
    tellEngine();
    if (waiting != null) {
      waiting.cancel(false);
    }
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
    return wanted != null && !closed;
  }

  @Override
  public void found(Value value) {
    CompletableFuture<Value> waiting;
    synchronized (this) {
      waiting = wanted;
      if (waiting == null
          || closed
          || (last != null && Arrays.equals(last.bytes(), value.bytes()))) {
        return;
      }
      last = value;
      wanted = null;
    }
    waiting.complete(value);
  }
}
