package dev.leasehold;

import dev.leasehold.internal.value.TimerBody;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's waiting timers, for tools and tests. Procedures set them, with {@link
 * Cell#schedule} and {@link Cell#send}.
 *
 * <p>Each call blocks, and a listing reads the store. It throws {@link NotAppliedException} if no
 * answer comes in time, and {@link UnsupportedOperationException} if the store keeps no timers. For
 * a listing's first page pass null as {@code after}, and then each page's {@link Page#next}. A page
 * holds up to {@code limit} timers, from 1 to 10,000, and may be short or empty before the end.
 */
public interface Timers {
  /** Lists the timers of one key, with the commands that have been sent to it. */
  Page<Entry> of(String table, String key, @Nullable String after, int limit);

  /** Lists the timers that have never failed, the earliest first. It needs every shard. */
  Page<Entry> waiting(@Nullable String after, int limit);

  /**
   * Lists the timers whose last try failed, by their next try, and then the sent commands that
   * {@linkplain Entry#hasRefused have refused}. It needs every shard.
   */
  Page<Entry> failing(@Nullable String after, int limit);

  /**
   * Removes a timer without running it, if the key has one by that name. It is a write of the key,
   * with a write's outcomes, and leaves the value as it is. The key's history records it.
   */
  default void cancel(String table, String key, String name) {
    cancel(table, key, name, null);
  }

  /** Cancels under a request id, so that a retry removes no timer that has been set since. */
  void cancel(String table, String key, String name, @Nullable RequestId id);

  /**
   * One timer.
   *
   * @param name the library makes one up for a command that was sent
   * @param time what it was set for
   * @param nextTry the same, unless it has failed
   * @param version its command's
   * @param argument as the command's codec encoded it; null if there is none
   * @param sender the table and key that sent it, as {@code guild/north}; null if it was scheduled
   * @param problem why its last try failed or refused; empty if none has
   */
  record Entry(
      String table,
      String key,
      String name,
      Instant time,
      Instant nextTry,
      String command,
      int version,
      byte @Nullable [] argument,
      @Nullable String sender,
      int failures,
      String problem) {
    /**
     * Whether it is a sent command that has refused. It is never tried again, and stays until it is
     * cancelled or its key is erased.
     */
    public boolean hasRefused() {
      return nextTry.toEpochMilli() == TimerBody.NEVER_MILLIS;
    }
  }
}
