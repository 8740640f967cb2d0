package dev.leasehold.server.store;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Brings the results of a storage's background work back to the role's thread. */
final class Tasks {
  private Tasks() {}

  /** A failure, of the work or of {@code action}, is thrown in the role's turn and is not lost. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task takes the result, or throws the failure.
  static <T> void then(CompletableFuture<T> work, Executor role, Consumer<T> action) {
    work.whenComplete((result, failure) -> role.execute(() -> action.accept(work.join())));
  }
}
