package dev.leasehold;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Keys and values of one type. Reads are linearizable from every process. A write is durable when
 * it returns, and takes effect at most once; {@link Leasehold} lists its other outcomes. Null
 * stands for an absent key. Each call waits for at most the member's timeout, or its view's, but
 * for {@link #getAll} and {@link #putAll}, which work in rounds. Writes to one key that one thread
 * starts never take effect in another order.
 *
 * <p>Each write takes an optional {@link RequestId}, which makes the caller's own retries safe.
 */
public interface Table<V> {
  /** Returns the table's name. */
  String name();

  /** Names a key for {@link Leasehold#transact}. */
  TableKey<V> key(String key);

  /** Returns the same calls in their {@link CompletableFuture} form. */
  AsyncTable<V> async();

  /**
   * Returns a view of this table whose calls, in both forms, wait for at most this long. It is
   * cheap enough to make for one call.
   *
   * @throws IllegalArgumentException unless the timeout is from 100 ms to 5 minutes
   */
  Table<V> withTimeout(Duration timeout);

  /**
   * Returns a view of this table whose writes do not wait for the lease of a silent owner to end.
   * They throw {@link NotAppliedException} within milliseconds, or {@link OutcomeUnknownException}
   * if they had been sent to that owner before it was found silent. It is cheap to make.
   *
   * <p>An owner counts as silent once its connection has broken, or it has answered nothing for 300
   * to 800 ms. After a write that ended as unknown, its thread's next write to that key waits up to
   * 2 s for it. A transaction that a living member is already running still waits for its other
   * keys.
   */
  Table<V> failFast();

  /**
   * Returns a view of this table whose reads and writes of keys have this priority under overload.
   * Scans, watches and the runs of timers keep the share that they have anyway. A transaction has
   * the priority of the member's view that makes it. The view is cheap to make.
   *
   * <p>Once a process has made a view of {@link Priority#HIGH}, its other calls leave an eighth of
   * {@link LeaseholdBuilder#maxInFlight} to those.
   */
  Table<V> withPriority(Priority priority);

  /**
   * Returns a view of this table whose writes give a key this time to live, counted from that
   * write. That holds for each call that sets a value, and for transactions on this view's {@link
   * #key keys}. Without such a view, {@code put} makes a key permanent, and other writes leave its
   * expiry time as it is. Reads never renew a key.
   *
   * <p>Once any call has found a key expired, no call finds that value again, whatever the clocks
   * do. Expired keys leave the store by themselves while some process that has made such a view is
   * running, so make one at start. It is cheap enough to make for one call too.
   *
   * @throws IllegalArgumentException unless the time is from 1 ms to 100 years
   */
  Table<V> expiringAfter(Duration timeToLive);

  /**
   * Returns the key's value, from the heap if this process owns it.
   *
   * @throws NotAppliedException if no answer came in time
   * @throws CodecException if the stored bytes cannot be decoded
   */
  @Nullable V get(String key);

  /**
   * Returns the keys that are present. Each read is linearizable, but they are not one snapshot.
   * Many keys, or large values, are read in several rounds. They share the timeout, which begins
   * anew whenever some megabytes have come.
   */
  Map<String, V> getAll(Collection<String> keys);

  /** Sets the key's value. */
  void put(String key, V value, @Nullable RequestId id);

  /** Sets the key's value. */
  default void put(String key, V value) {
    put(key, value, null);
  }

  /**
   * Sets any number of keys, at a pace that the cluster sustains, and repeats a put that overload
   * or a fault holds up. It is no transaction: the keys are written one by one, in any order, each
   * at most once. It takes as long as it needs, and gives up when one put has failed for five
   * timeouts.
   *
   * @throws PartlyAppliedException naming each key that may not have been written; all others were
   */
  void putAll(Map<String, ? extends V> values);

  /**
   * Deletes every key, as at the end of a season, and returns how many it has deleted. It works
   * through the table at a pace that the cluster sustains, and takes as long as it needs. It is no
   * transaction: a key that is written meanwhile may stay. Timers and history stay too.
   *
   * <p>It gives up after a fault has lasted for a minute, or at an interrupt. It first waits for
   * the deletes that are under way, for at most the timeout.
   *
   * @throws NotAppliedException if it has given up, and has deleted nothing
   * @throws OutcomeUnknownException if it has given up after it may have deleted some keys. Its
   *     {@code retry()} deletes all that the table holds by then
   */
  long clear();

  /** Sets the key's value if it has none, and returns whether it did. */
  boolean putIfAbsent(String key, V value, @Nullable RequestId id);

  /** Sets the key's value if it has none, and returns whether it did. */
  default boolean putIfAbsent(String key, V value) {
    return putIfAbsent(key, value, null);
  }

  /** Removes the key, if it is present. */
  void delete(String key, @Nullable RequestId id);

  /** Removes the key, if it is present. */
  default void delete(String key) {
    delete(key, null);
  }

  /**
   * Removes the key, and also the arguments, results and reasons that are kept for retries of its
   * earlier requests. No command, query or new backup shows them afterwards. Such a retry still
   * does not run twice; one that was applied throws {@link UnverifiedRetryException}. What a
   * transaction was given and returned is kept with each of its keys, until all are erased.
   *
   * <p>It also removes the key's {@link History} and its items in every {@link Feed}, and then the
   * arguments of its transactions from other keys' histories. If it ends as unknown and was
   * applied, the store finishes that by itself once all of it is up.
   *
   * @throws NotAppliedException also if the store cannot erase
   */
  void erase(String key, @Nullable RequestId id);

  /** See {@link #erase(String, RequestId)}. */
  default void erase(String key) {
    erase(key, null);
  }

  /**
   * Replaces the value if it has the contents of {@code expected}, and returns whether it did.
   * Every field counts, whatever the class's {@code equals} compares.
   */
  boolean compareAndSet(
      String key, @Nullable V expected, @Nullable V value, @Nullable RequestId id);

  /**
   * Replaces the value if it has the contents of {@code expected}, and returns whether it did.
   * Every field counts, whatever the class's {@code equals} compares.
   */
  default boolean compareAndSet(String key, @Nullable V expected, @Nullable V value) {
    return compareAndSet(key, expected, value, null);
  }

  /**
   * Replaces the value with what {@code update} makes of it, and returns the new value. The
   * function runs in this process. It must be quick and pure, since it may run more than once; one
   * result takes effect. It may throw {@link RefusedException}. If it makes a blocking call, or
   * waits for an asynchronous one, that throws {@link IllegalStateException}.
   */
  default @Nullable V update(String key, UnaryOperator<@Nullable V> update) {
    return update(key, "update", update, null);
  }

  /**
   * As {@link #update(String, UnaryOperator)}, under an id. Functions cannot be compared, so {@code
   * change} stands for this one: a later call under the id is a retry if it has the same text.
   *
   * @param change says what the function does, with every value that it captures, such as {@code
   *     "give " + item}. It has 1 to {@link Limits#MAX_KEY_BYTES} bytes, and only a digest is kept
   * @throws RequestIdReusedException if another change to the key has run under the id
   * @throws AlreadyAppliedException on a retry, if the first result was large and is replaced
   */
  @Nullable V update(
      String key, String change, UnaryOperator<@Nullable V> update, @Nullable RequestId id);

  /** Runs a command at the key's owner, and returns its result. */
  <A, R> R apply(String key, Command<V, A, R> command, A argument, @Nullable RequestId id);

  /** Runs a command at the key's owner, and returns its result. */
  default <A, R> R apply(String key, Command<V, A, R> command, A argument) {
    return apply(key, command, argument, null);
  }

  /**
   * Reads a page of the keys that have a value, from the store, without owning or evicting any. The
   * order is the store's own. From the first page to the last, a key that exists throughout comes
   * exactly once. Each key is read as by {@link #get}, for which a page is held back for about 50
   * ms. A page is not one snapshot.
   *
   * @param prefix what the keys start with; empty for the whole table
   * @param after null for the first page, and then the last one's {@link Page#next}
   * @param limit the most keys in the page, from 1 to 10,000. Large values make pages shorter.
   * @throws NotAppliedException if no answer came in time; ask for the same page again
   */
  Page<Page.Item<V>> scan(String prefix, @Nullable String after, int limit);

  /**
   * As {@link #scan}, without the values. Unless this process has called {@link #expiringAfter} for
   * the table, it removes no key whose time is up, and lists one that nothing has removed yet.
   */
  Page<String> keys(String prefix, @Nullable String after, int limit);

  /**
   * Returns the index of this table over these fields, which exists once some process has called
   * {@link Index#create}. It is cheap to make.
   *
   * @param fields one to four names, as the JSON has them. Write {@code wallet.gold} for a nested
   *     field, and {@code -price} to sort by one from the highest down. A field that is being moved
   *     or renamed is {@code wallet.gold|gold}: the first that a value has counts.
   * @throws IllegalArgumentException if a field is not written so
   */
  Index<V> index(String... fields);

  /** Returns this table's indexes, whichever process created them. */
  List<Index<V>> indexes();

  /** Returns the calls that keep and read the past of this table's keys. It is cheap to make. */
  History<V> history();

  /**
   * Returns the feed of this table's writes, which is off until {@link Feed#keepFor}. It is cheap
   * to make.
   */
  Feed<Feed.Change<V>> changes();

  /**
   * Starts to give a handler every present value, and then every change, on a thread of its own.
   *
   * @throws IllegalStateException if the table's {@link #changes} are off. Keep them for longer
   *     than it takes to read the whole table.
   */
  Mirror mirror(Mirror.Handler<V> handler);

  /**
   * Starts a leaderboard of this table in this process, and waits for at most the timeout until it
   * has read the table. It takes about 50 bytes of heap for each key, so make it once.
   *
   * @param fields the score, which is a number, and up to three that break ties. They are written
   *     as for {@link #index}, but here the highest comes first, and a minus puts the lowest first.
   * @throws IllegalArgumentException if the table's class has no such fields
   * @throws IllegalStateException as {@link #mirror} does
   */
  Ranking ranking(String... fields);

  /** A hint for a login: moves the key to this process, and returns once it is read from here. */
  void prefer(String key);

  /** A hint for a logout: gives the key up if this process owns it. */
  void release(String key);

  /** Returns the key's owner, for routing, or nothing if it has none. It may change at any time. */
  Optional<Owner> owner(String key);

  /**
   * Opens a watch on a key, which has blocking and asynchronous calls. Watching moves no key. Close
   * the watch when it is no longer needed.
   *
   * @throws NotAppliedException if the member is closed, or has {@link Limits#MAX_WATCHES} open
   */
  Watch<V> watch(String key);
}
