package dev.leasehold;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one key. It yields committed states in their order, may skip some, and always comes to
 * the newest, whatever moves or dies meanwhile. It fetches a state only when one is asked for, so a
 * slow watcher delays nobody. Null stands for an absent key.
 *
 * <p>A wait that times out, is cancelled or is interrupted uses up no state: the next wait gets the
 * present one, if that differs from the last that was received.
 */
public interface Watch<V> extends AutoCloseable {
  /**
   * Returns the key's present state the first time, and after that the next that differs from the
   * last. It has no timeout, and calls that overlap get the same state.
   *
   * <p>To stop waiting, use {@code orTimeout}, {@code get} with a timeout or {@code cancel}, on the
   * future or on a stage that follows from it. A callback that hangs beside or after a {@code get}
   * that timed out goes on waiting, and receives the state. The next call may return the same
   * future, if that is still open. A future that has lost a race in {@code anyOf} is still waiting,
   * so keep it for the next round.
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
   * As {@link #next()}, for at most this long.
   *
   * @throws TimeoutException if no state came in time; the watch goes on
   */
  @Nullable V next(Duration timeout) throws InterruptedException, TimeoutException;

  /**
   * Gives each state to a listener, one after another, on an executor. A state that cannot be
   * decoded is logged and skipped.
   *
   * @return a future that completes when the watch closes, and fails if the listener throws. Cancel
   *     it to stop listening.
   * @throws IllegalStateException if the watch has a listener already. Each state is given once, so
   *     the slower of two would miss the newest
   */
  CompletableFuture<Void> forEach(Consumer<@Nullable V> listener, Executor executor);

  /**
   * As {@link #forEach(Consumer, Executor)}, but a state that cannot be decoded goes to {@code
   * undecodable}, in its turn and on the same executor. If that throws, the future fails.
   */
  CompletableFuture<Void> forEach(
      Consumer<@Nullable V> listener, Consumer<CodecException> undecodable, Executor executor);

  @Override
  void close();
}
