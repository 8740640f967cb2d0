package dev.leasehold;

import java.time.Duration;
import java.time.Instant;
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
   * @throws IllegalStateException if a time is given and the call is neither a timer's nor made
   *     through {@link Table#expiringAfter}, or this cell is not the library's own
   */
  default void expireAfter(@Nullable Duration timeToLive) {
    throw new IllegalStateException("This cell has no time to live");
  }

  /** Returns the key's name. */
  default String key() {
    throw notTheLibrarys();
  }

  /** Returns the name of the key's table. */
  default String table() {
    throw notTheLibrarys();
  }

  /**
   * Returns the time of this run, in whole milliseconds. It is the same for all of its cells, each
   * time. It is this member's clock, corrected where that disagrees with the coordinator's, and in
   * a timer's command it is never before that timer's time. Like a clock, it can step back a little
   * between two runs.
   */
  default Instant now() {
    throw notTheLibrarys();
  }

  /**
   * Has a command run on this key at a time, once, in place of the key's timer of that name. The
   * timer commits with this run's changes, or not at all. It never runs early, and one that is set
   * for the past runs at once. It outlives the key's deletion or expiry, but not {@link
   * Table#erase}.
   *
   * <p>Some member must have {@linkplain LeaseholdBuilder#register registered} this version of the
   * command, and opened the table. The timer ends when the command returns or refuses, and its
   * result is dropped. After any other failure it is tried again, ever less often.
   *
   * @throws IllegalArgumentException if the name or the argument passes its {@linkplain Limits
   *     limit}, or the time is after the year 9999
   * @throws IllegalStateException if this run passes {@link Limits#MAX_EFFECTS}
   */
  default <A> void schedule(String name, Instant time, Command<V, A, ?> command, A argument) {
    throw notTheLibrarys();
  }

  /** Removes this key's timer of that name, if it has one. Once this commits, it never runs. */
  default void cancel(String name) {
    throw notTheLibrarys();
  }

  /**
   * Has a command run on any key, once, soon after this run has committed. It is a {@linkplain
   * #schedule timer} of that key which is due now, and which no other replaces. This run does not
   * wait for it, and is not undone if it refuses. A command that has refused {@linkplain
   * Timers.Entry#hasRefused stays listed} with its argument. Commands that are sent may run in any
   * order.
   */
  default <A> void send(String table, String key, Command<?, A, ?> command, A argument) {
    throw notTheLibrarys();
  }

  /**
   * Adds an event to a topic's {@link Feed}. It commits with this run's changes, or not at all, and
   * comes after this key's earlier events. It is encoded now.
   *
   * @throws IllegalStateException if this run passes {@link Limits#MAX_EFFECTS}
   */
  default <E> void emit(Topic<E> topic, E event) {
    throw notTheLibrarys();
  }

  private IllegalStateException notTheLibrarys() {
    return new IllegalStateException("This cell is not the library's own, and belongs to no key");
  }
}
