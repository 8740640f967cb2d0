package dev.leasehold;

import org.jspecify.annotations.Nullable;

/** One key, as a command sees it. Its changes count only if the command returns normally. */
public interface Cell<V> {
  /** Returns the value, or null if the key is absent. */
  @Nullable V get();

  /** Sets the value. Null deletes the key. */
  void set(@Nullable V value);
}
