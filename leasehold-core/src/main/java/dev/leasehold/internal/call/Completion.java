package dev.leasehold.internal.call;

import java.util.function.Consumer;

/**
 * Where a call's outcome goes. Only the first outcome counts: a blocked caller may give up first.
 */
public interface Completion<T> {
  /** Returns whether this is the outcome that the caller gets. */
  boolean succeed(T value);

  /** Returns whether this is the outcome that the caller gets. */
  boolean fail(RuntimeException failure);

  /** Returns one for a call that the engine makes for itself. */
  static <T> Completion<T> of(Consumer<T> onSuccess, Runnable onFailure) {
    return new Completion<>() {
      @Override
      public boolean succeed(T value) {
        onSuccess.accept(value);
        return true;
      }

      @Override
      public boolean fail(RuntimeException failure) {
        onFailure.run();
        return true;
      }
    };
  }
}
