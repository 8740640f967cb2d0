package dev.leasehold;

import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The calls of {@link Table}, with the same promises, as futures. A future fails with the exception
 * that the blocking call would throw. Cancelling one does not stop its write.
 */
public interface AsyncTable<V> {
  /** See {@link Table#get}. The future is already complete if the heap has the answer. */
  CompletableFuture<@Nullable V> get(String key);

  /** See {@link Table#getAll}. */
  CompletableFuture<Map<String, V>> getAll(Collection<String> keys);

  /** See {@link Table#put}. */
  CompletableFuture<Void> put(String key, V value, @Nullable RequestId id);

  /** See {@link Table#put}. */
  default CompletableFuture<Void> put(String key, V value) {
    return put(key, value, null);
  }

  /** See {@link Table#putIfAbsent}. */
  CompletableFuture<Boolean> putIfAbsent(String key, V value, @Nullable RequestId id);

  /** See {@link Table#putIfAbsent}. */
  default CompletableFuture<Boolean> putIfAbsent(String key, V value) {
    return putIfAbsent(key, value, null);
  }

  /** See {@link Table#delete}. */
  CompletableFuture<Void> delete(String key, @Nullable RequestId id);

  /** See {@link Table#delete}. */
  default CompletableFuture<Void> delete(String key) {
    return delete(key, null);
  }

  /** See {@link Table#erase}. */
  CompletableFuture<Void> erase(String key, @Nullable RequestId id);

  /** See {@link Table#erase}. */
  default CompletableFuture<Void> erase(String key) {
    return erase(key, null);
  }

  /** See {@link Table#compareAndSet}. */
  CompletableFuture<Boolean> compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id);

  /** See {@link Table#compareAndSet}. */
  default CompletableFuture<Boolean> compareAndSet(
      String key, @Nullable V expected, @Nullable V value) {
    return compareAndSet(key, expected, value, null);
  }

  /** See {@link Table#update(String, UnaryOperator)}. */
  default CompletableFuture<@Nullable V> update(String key, UnaryOperator<@Nullable V> update) {
    return update(key, "update", update, null);
  }

  /** See {@link Table#update(String, String, UnaryOperator, RequestId)}. */
  CompletableFuture<@Nullable V> update(
      String key, String change, UnaryOperator<@Nullable V> update, @Nullable RequestId id);

  /** See {@link Table#apply}. */
  <A, R> CompletableFuture<R> apply(
      String key, Command<V, A, R> command, A argument, @Nullable RequestId id);

  /** See {@link Table#apply}. */
  default <A, R> CompletableFuture<R> apply(String key, Command<V, A, R> command, A argument) {
    return apply(key, command, argument, null);
  }

  /**
   * See {@link Table#putAll}. It encodes all values before it returns. Until it completes, its puts
   * are in no order with other writes.
   */
  CompletableFuture<Void> putAll(Map<String, ? extends V> values);

  /** See {@link Table#scan}. */
  CompletableFuture<Page<Page.Item<V>>> scan(String prefix, @Nullable String after, int limit);

  /** See {@link Table#keys}. */
  CompletableFuture<Page<String>> keys(String prefix, @Nullable String after, int limit);

  /** See {@link Table#prefer}. */
  CompletableFuture<Void> prefer(String key);

  /** See {@link Table#release}. */
  CompletableFuture<Void> release(String key);

  /** See {@link Table#owner}. */
  CompletableFuture<Optional<Owner>> owner(String key);
}
