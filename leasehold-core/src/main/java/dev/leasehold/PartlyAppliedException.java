package dev.leasehold;

import java.util.Collections;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A {@link Table#putAll} has written every key but those that {@link #failures()} names. */
public final class PartlyAppliedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("serial") // The library's own map is serializable.
  private final Map<String, RuntimeException> failures;

  private final transient @Nullable Retry retry;

  /** Creates one with at least one failure. */
  public PartlyAppliedException(int keys, Map<String, RuntimeException> failures) {
    this(keys, failures, null);
  }

  /** Creates one that can be retried. */
  public PartlyAppliedException(
      int keys, Map<String, RuntimeException> failures, @Nullable Retry retry) {
    super(
        "%d of %d keys were not written, or may not have been; the first is '%s'"
            .formatted(failures.size(), keys, failures.keySet().iterator().next()),
        failures.values().iterator().next(),
        false);
    this.failures = Collections.unmodifiableMap(failures);
    this.retry = retry;
  }

  /**
   * Goes on with the keys that {@link #failures()} names, each of which is still written at most
   * once. A key that failed for another reason than overload or a fault is not tried again.
   *
   * @throws PartlyAppliedException naming the keys that are still left
   * @throws IllegalStateException if this exception was deserialized, or made with no retry
   */
  public void retry() {
    var unused = required(retry).run();
  }

  /** The asynchronous form of {@link #retry()}. */
  @SuppressWarnings("unchecked") // A putAll has no result.
  public CompletableFuture<Void> retryAsync() {
    return (CompletableFuture<Void>) required(retry).runAsync();
  }

  /** Returns, for each of those keys, what a {@link Table#put} of it would have thrown. */
  public Map<String, RuntimeException> failures() {
    return failures;
  }
}
