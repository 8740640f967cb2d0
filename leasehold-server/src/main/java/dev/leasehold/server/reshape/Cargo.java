package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a group keeps for its keys, as far as a move needs to know. */
public interface Cargo {
  /** Returns the key that a record is about. */
  Key keyOf(byte[] recordKey);

  /** Writes or deletes a record, as part of applying a step. */
  void put(Item item);

  /** Returns the state that belongs to no one key, and that must not go back for any. */
  byte[] floors();

  /**
   * Takes up another group's {@link #floors}, as part of the step that adopts its keys.
   *
   * @param before the map up to that step
   */
  void adopt(byte[] floors, RangeMap before);

  /** Whether the group has never served a key. */
  boolean isBlank();

  /** Starts to read the records of some keys. It may ask which are wanted on any thread. */
  Scan scan(Predicate<Key> wanted);

  /** The same, for a reader that needs no values. */
  default Scan scanKeys(Predicate<Key> wanted) {
    return scan(wanted);
  }

  /** Tells the watcher of each later change to any record, or tells nobody. */
  void watch(@Nullable Consumer<Item> watcher);

  /** Whether any of these keys has a change that was begun and has not ended. */
  boolean isUnsettled(Predicate<Key> keys);

  /** Whether any of these keys is unsettled by work that is too long to wait for under a seal. */
  default boolean isTidying(Predicate<Key> keys) {
    return false;
  }

  /** Whether another group still needs this one to learn the outcome of a commit. */
  boolean owesOutcomes();

  /** One pass through the records. Each page is as it was when the scan began, or newer. */
  interface Scan {
    /** Reads the next page, which may be empty, and passes it on in a later task. */
    void next(Consumer<List<Item>> page);

    boolean isDone();

    /**
     * Returns the record key from which a page may still bring old values, so that a change from
     * there on must wait. Null if none need wait.
     */
    byte @Nullable [] frontier();

    /** Makes the rest of the scan see all changes so far. No page may be on its way. */
    void refresh();

    void close();
  }
}
