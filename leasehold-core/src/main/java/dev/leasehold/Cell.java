package dev.leasehold;

import org.jspecify.annotations.Nullable;

/** One key, as a command sees it. Its changes count only if the command returns normally. */
public interface Cell<V> {
  /**
   * Returns the value, or null if the key is absent. It is the same object each time, until another
   * is set. A command that changes this object and never calls {@link #set} fails with {@link
   * UpdateFailedException}, and changes nothing.
   */
  @Nullable V get();

  /** Sets the value, which is stored as it is when the command returns. Null deletes the key. */
  void set(@Nullable V value);
}
