package dev.leasehold;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key. It yields committed states in their order, may skip some, and always comes to
 * the newest, whatever moves or dies meanwhile. It fetches a state only when one is asked for, so a
 * slow watcher delays nobody. Null stands for an absent key.
 */
public interface Watch<V> extends AutoCloseable {
  /**
   * Returns the key's present state the first time, and after that the next that differs from the
   * last. It has no timeout, and calls that overlap get the same state.
   *
   * <p>The future is cancelled when the watch or its member closes. It fails with {@link
   * CodecException} for a state that cannot be decoded, and the watch then goes on.
   */
  CompletableFuture<@Nullable V> nextAsync();

  /**
   * The blocking form of {@link #nextAsync}.
   *
   * @throws java.util.concurrent.CancellationException if the watch or its member closes
   */
  @Nullable V next() throws InterruptedException;

  /**
   * Gives each state to a listener, one after another, on an executor.
   *
   * @return a future that completes when the watch closes, and fails if the listener throws or a
   *     state cannot be decoded
   */
  CompletableFuture<Void> forEach(Consumer<@Nullable V> listener, Executor executor);

  @Override
  void close();
}
