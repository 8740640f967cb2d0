package dev.leasehold.internal.api;

import dev.leasehold.AsyncTable;
import dev.leasehold.CodecException;
import dev.leasehold.Command;
import dev.leasehold.Owner;
import dev.leasehold.Page;
import dev.leasehold.RequestId;
import dev.leasehold.internal.key.Entry;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's asynchronous calls. */
final class FutureTable<V> implements AsyncTable<V> {
  private final Gate gate;
  private final TableCalls<V> calls;
  private final Function<String, @Nullable V> local;

  FutureTable(Gate gate, TableCalls<V> calls, Function<String, @Nullable V> local) {
    this.gate = gate;
    this.calls = calls;
    this.local = local;
  }

  @Override
  public CompletableFuture<@Nullable V> get(String key) {
    V value;
    try {
      value = local.apply(key);
    } catch (CodecException e) {
      return CompletableFuture.failedFuture(e);
    }
    return value != Entry.HIDDEN
        ? NoWaitFuture.guard(CompletableFuture.completedFuture(value))
        : gate.async(calls.get(key));
  }

  @Override
  public CompletableFuture<Map<String, V>> getAll(Collection<String> keys) {
    try {
      return NoWaitFuture.guard(BulkGet.async(gate, calls, keys, local));
    } catch (CodecException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> put(String key, V value, @Nullable RequestId id) {
    return gate.async(calls.put(key, value, id));
  }

  @Override
  public CompletableFuture<Boolean> putIfAbsent(String key, V value, @Nullable RequestId id) {
    return gate.async(calls.putIfAbsent(key, value, id));
  }

  @Override
  public CompletableFuture<Void> delete(String key, @Nullable RequestId id) {
    return gate.async(calls.delete(key, id));
  }

  @Override
  public CompletableFuture<Void> erase(String key, @Nullable RequestId id) {
    return gate.async(calls.erase(key, id));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    return gate.async(calls.compareAndSet(key, expected, value, id));
  }

  @Override
  public CompletableFuture<@Nullable V> update(
      String key, String change, UnaryOperator<@Nullable V> update, @Nullable RequestId id) {
    return gate.async(calls.update(key, change, update, id));
  }

  @Override
  public <A, R> CompletableFuture<R> apply(
      String key, Command<V, A, R> command, A argument, @Nullable RequestId id) {
    return gate.async(calls.apply(key, command, argument, id));
  }

  @Override
  public CompletableFuture<Void> putAll(Map<String, ? extends V> values) {
    return BulkPut.async(gate, calls, values);
  }

  @Override
  public CompletableFuture<Page<Page.Item<V>>> scan(
      String prefix, @Nullable String after, int limit) {
    return gate.async(calls.scan(prefix, after, limit, true));
  }

  @Override
  public CompletableFuture<Page<String>> keys(String prefix, @Nullable String after, int limit) {
    return gate.async(calls.keys(prefix, after, limit));
  }

  @Override
  public CompletableFuture<Void> prefer(String key) {
    return gate.async(calls.place(key, true));
  }

  @Override
  public CompletableFuture<Void> release(String key) {
    return gate.async(calls.place(key, false));
  }

  @Override
  public CompletableFuture<Optional<Owner>> owner(String key) {
    return gate.async(calls.owner(key));
  }
}
