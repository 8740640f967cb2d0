package dev.leasehold;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a write so that it takes effect once. The library gives one to each {@link
 * OutcomeUnknownException} and {@link PartlyAppliedException}; a test's stand-in may give its own.
 */
public interface Retry {
  /** Makes the write again, and returns its result. */
  @Nullable Object run();

  /** Starts the write again. */
  CompletableFuture<?> runAsync();
}
