package dev.leasehold;

import java.time.Duration;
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

  /**
   * Sets or renews the key's time to live, counted from now, whether or not its value is set. Null
   * makes the key permanent. It does nothing to a key that ends up absent.
   *
   * @throws IllegalStateException if a time is given and the call was not made through {@link
   *     Table#expiringAfter}, or this cell is not the library's own
   */
  default void expireAfter(@Nullable Duration timeToLive) {
    throw new IllegalStateException("This cell has no time to live");
  }
}
