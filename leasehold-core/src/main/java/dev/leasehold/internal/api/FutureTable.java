package dev.leasehold.internal.api;

import dev.leasehold.AsyncTable;
import dev.leasehold.CodecException;
import dev.leasehold.Command;
import dev.leasehold.Limits;
import dev.leasehold.Owner;
import dev.leasehold.RequestId;
import dev.leasehold.internal.owner.Entry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A table's asynchronous calls. */
final class FutureTable<V> implements AsyncTable<V> {
  private final Gate gate;
  private final Orders<V> orders;
  private final Function<String, @Nullable V> local;

  FutureTable(Gate gate, Orders<V> orders, Function<String, @Nullable V> local) {
    this.gate = gate;
    this.orders = orders;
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
        : gate.async(orders.get(key));
  }

  @Override
  public CompletableFuture<Map<String, V>> getAll(Collection<String> keys) {
    CompletableFuture<Map<String, V>> all =
        CompletableFuture.completedFuture(new LinkedHashMap<>());
    for (List<String> part : parts(gate, orders, keys)) {
      all = all.thenCompose(found -> read(part, found));
    }
    return NoWaitFuture.guard(all);
  }

  private CompletableFuture<Map<String, V>> read(List<String> keys, Map<String, V> found) {
    List<CompletableFuture<@Nullable V>> reads = keys.stream().map(this::get).toList();
    return CompletableFuture.allOf(reads.toArray(CompletableFuture[]::new))
        .thenApply(unused -> addPresent(found, keys, i -> reads.get(i).getNow(null)));
  }

  /** Checks a {@code getAll}'s keys, and divides them into parts that the gate has room for. */
  static List<List<String>> parts(Gate gate, Orders<?> orders, Collection<String> keys) {
    if (keys.size() > Limits.MAX_GET_ALL_KEYS) {
      throw new IllegalArgumentException(
          "getAll takes at most " + Limits.MAX_GET_ALL_KEYS + " keys, not " + keys.size());
    }
    List<String> distinct = keys.stream().distinct().map(key -> orders.key(key).name()).toList();
    List<List<String>> parts = new ArrayList<>(1);
    int size = gate.readsAtOnce();
    for (int from = 0; from < distinct.size(); from += size) {
      parts.add(distinct.subList(from, Math.min(distinct.size(), from + size)));
    }
    return parts;
  }

  static <V> Map<String, V> addPresent(
      Map<String, V> present, List<String> keys, IntFunction<@Nullable V> values) {
    for (int i = 0; i < keys.size(); i++) {
      V value = values.apply(i);
      if (value != null) {
        present.put(keys.get(i), value);
      }
    }
    return present;
  }

  @Override
  public CompletableFuture<Void> put(String key, V value, @Nullable RequestId id) {
    return gate.async(orders.put(key, value, id));
  }

  @Override
  public CompletableFuture<Boolean> putIfAbsent(String key, V value, @Nullable RequestId id) {
    return gate.async(orders.putIfAbsent(key, value, id));
  }

  @Override
  public CompletableFuture<Void> delete(String key, @Nullable RequestId id) {
    return gate.async(orders.delete(key, id));
  }

  @Override
  public CompletableFuture<Void> erase(String key, @Nullable RequestId id) {
    return gate.async(orders.erase(key, id));
  }

  @Override
  public CompletableFuture<Boolean> compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id) {
    return gate.async(orders.compareAndSet(key, expected, value, id));
  }

  @Override
  public CompletableFuture<@Nullable V> update(
      String key, UnaryOperator<@Nullable V> update, @Nullable RequestId id) {
    return gate.async(orders.update(key, update, id));
  }

  @Override
  public <A, R> CompletableFuture<R> apply(
      String key, Command<V, A, R> command, A argument, @Nullable RequestId id) {
    return gate.async(orders.invoke(command, List.of(orders.key(key)), argument, id));
  }

  @Override
  public CompletableFuture<Void> prefer(String key) {
    return gate.async(orders.place(key, true));
  }

  @Override
  public CompletableFuture<Void> release(String key) {
    return gate.async(orders.place(key, false));
  }

  @Override
  public CompletableFuture<Optional<Owner>> owner(String key) {
    return gate.async(orders.owner(key));
  }
}
