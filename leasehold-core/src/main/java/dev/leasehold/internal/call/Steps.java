package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Retry;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Decides the outcome of a blocking call that changes things in several steps, as a {@link
 * WriteCall} does for one write. A step that fails speaks only for itself, so once any step may
 * have changed something, every failure leaves the call's outcome unknown.
 *
 * <p>Such a call has no receipt. Its retry takes the steps again, so they must be safe to repeat.
 */
public final class Steps<T extends @Nullable Object> implements Retry {
  private final RequestId id;
  private final Function<Runnable, T> steps;
  private boolean mayHaveChanged;

  private Steps(RequestId id, Function<Runnable, T> steps) {
    this.id = id;
    this.steps = steps;
  }

  /**
   * Makes a call, and returns its result.
   *
   * @param call its name in the public API
   * @param steps they run their argument as soon as they may have changed anything, or may yet
   */
  public static <T extends @Nullable Object> T take(String call, Function<Runnable, T> steps) {
    RequestId id = RequestId.of(call, Instant.ofEpochMilli(Clock.SYSTEM.wallMillis()));
    return new Steps<>(id, steps).attempt(false);
  }

  private synchronized T attempt(boolean isRetry) {
    mayHaveChanged = false;
    try {
      return steps.apply(() -> mayHaveChanged = true);
    } catch (RuntimeException e) {
      // A lasting failure is thrown by the first retry that can change nothing more.
      if (!mayHaveChanged && !(isRetry && e instanceof NotAppliedException)) {
        throw e;
      }
      String reason =
          "%s may have taken effect, or partly: %s".formatted(id.name(), e.getMessage());
      Throwable unknown = new OutcomeUnknownException(reason, id).retriedBy(this);
      unknown.addSuppressed(e);
      throw (OutcomeUnknownException) unknown.fillInStackTrace();
    }
  }

  @Override
  public T run() {
    return attempt(true);
  }

  @Override
  public CompletableFuture<T> runAsync() {
    return CompletableFuture.supplyAsync(
        this::run, task -> Daemons.of("leasehold-retry", task).start());
  }
}
