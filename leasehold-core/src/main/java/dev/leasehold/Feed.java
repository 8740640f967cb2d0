package dev.leasehold;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A table's {@linkplain Table#changes changes} or a topic's {@linkplain Leasehold#events events}.
 * Each item is committed with its write, and stays in the store for a stated time.
 *
 * <p>A consumer gets every item at least once, and gets no item before all earlier ones of its key.
 * Items of different keys come in any order. Only {@link Table#erase} takes anything out unnoticed.
 */
public interface Feed<T> {
  /**
   * Has the whole cluster keep this feed's items for at least so long. That turns a table's changes
   * on: every write that starts after this returns is in them. Events are always on, for 7 days
   * until the topic's first call of this, which may also name a shorter time. It has the conditions
   * and failures of {@link History#keepFor}.
   */
  void keepFor(Duration time);

  /**
   * Lowers the time for which items are kept, and drops the older ones for good, as {@link
   * History#shortenTo} does.
   */
  void shortenTo(Duration time);

  /**
   * Turns a table's changes off, and drops them for good. It has the failures of {@link
   * History#keepFor}.
   *
   * @throws UnsupportedOperationException for events, which no setting can lose
   */
  void discard();

  /** Returns for how long the cluster keeps this feed's items, or nothing if it is off. */
  Optional<Duration> keptFor();

  /**
   * Gives this feed's items to a handler, on a thread of its own, until the subscription or the
   * member closes. The cluster remembers how far each consumer has come. A new one starts at the
   * oldest item that is kept.
   *
   * <p>Subscriptions with one name, in any processes, share the keys. Up to 16 work at a time, and
   * the others stand by. After a crash the items of about the last second come again.
   *
   * @param consumer its name, which has no slash
   * @throws IllegalStateException if the table's changes are off
   * @throws UnsupportedOperationException if the store cannot keep feeds
   */
  Subscription consume(String consumer, Handler<T> handler);

  /** Drops what the cluster remembers of a consumer, so that it starts again at the oldest item. */
  void forget(String consumer);

  /**
   * Reads all that is kept, on the calling thread, and moves no consumer. It includes every write
   * that ended before this call.
   *
   * @throws IllegalStateException if the table's changes are off, or items left while it read
   * @throws NotAppliedException if a page did not come in time
   */
  void forEach(Consumer<? super T> action);

  /** A consumer's code. One subscription makes one call at a time, which may block. */
  @FunctionalInterface
  interface Handler<T> {
    /**
     * Takes 1 to 500 items. They count as done when this returns. If it throws, they come again
     * after a pause of up to 10 s, perhaps in other batches, and a sixteenth of the keys waits.
     *
     * <p>If it takes over 30 s, and four times as long as it ever has, it is taken to hang. Another
     * subscription then gets these items and later ones, while this call may still be running. This
     * call is interrupted if other parts come to wait for a subscription meanwhile.
     */
    void handle(List<T> items) throws Exception;

    /**
     * Hears that some keys' items may have left the store before this consumer came to them. It is
     * told between those keys' earlier and later items, and again if it throws, or if those keys
     * pass to another subscription before their next items are handled. The member also logs an
     * error, and counts it in {@link Stats#feedGaps}.
     *
     * @param since about when the last of those keys' items that it had handled was written
     */
    default void missed(Instant since) throws Exception {}
  }

  /** One handler's share of a consumer. */
  interface Subscription extends AutoCloseable {
    /** Returns how far its keys are behind the present, which is zero while it stands by. */
    Duration lag();

    /**
     * Lets the handler finish, saves how far it has come, and leaves its keys to the others, so
     * that nothing comes twice. A handler that takes longer than the timeout is interrupted.
     */
    @Override
    void close();
  }

  /** What changes and events have in common. */
  interface Item<V> {
    /**
     * Returns a text that is the same each time that this item comes, and that no other item of the
     * feed has. Give it to the receiving system, so that it can drop repeats.
     */
    String id();

    /** Returns the name of the key's table. */
    String table();

    /** Returns the key that was written, or that emitted the event. */
    String key();

    /** Orders the items of one key in one feed. A change has this id in the key's history too. */
    History.Id order();

    /** Returns when its write ran, as {@link History.Entry#time} does. */
    Instant time();

    /** Returns its write's request id, or nothing for an expiry. */
    Optional<RequestId> request();

    /**
     * Decodes the event, or the value that the change left, which is null if the key is absent.
     *
     * @throws CodecException if this build cannot decode those bytes
     */
    @Nullable V value();

    /** Returns {@link #value} as its codec encoded it. */
    byte @Nullable [] bytes();
  }

  /** What a procedure has {@linkplain Cell#emit emitted}. */
  interface Event<E> extends Item<E> {
    @Override
    E value();

    @Override
    byte[] bytes();
  }

  /**
   * One applied write of a key. It may have left the value as it was. A procedure's argument is not
   * in the feed, but in the key's {@link History}.
   */
  interface Change<V> extends Item<V> {
    /** Returns which call made it. After an erasure, remove the key from the receiving system. */
    History.Kind kind();

    /** Returns the procedure's name, or an empty text for any other kind. */
    String procedure();

    /** Returns the other keys of its transaction, in its caller's order. */
    List<History.Partner> partners();

    /**
     * Returns the key before this write, which before an erasure is shown as absent. It is left out
     * only in a transaction, if what that replaced of the value, times its number of keys, passes 1
     * MiB.
     */
    Optional<History.State<V>> before();

    /** Returns the key after this write. */
    History.State<V> after();
  }
}
