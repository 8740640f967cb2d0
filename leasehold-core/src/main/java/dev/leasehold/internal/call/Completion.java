package dev.leasehold.internal.call;

/**
 * Where a call's outcome goes. Only the first outcome counts: a blocked caller may give up first.
 */
public interface Completion<T> {
  /** Returns whether this is the outcome that the caller gets. */
  boolean succeed(T value);

  /** Returns whether this is the outcome that the caller gets. */
  boolean fail(RuntimeException failure);
}
