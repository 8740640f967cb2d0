package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.store.Key;
import java.util.NoSuchElementException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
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

  /** Returns the floors for one move's session, which may send most of them before its seal. */
  default Floors floorsInPages() {
    return this::floors;
  }

  /** Keeps one of the source's {@link Floors#nextPage} for {@link #adopt}, as part of a step. */
  default void keepPage(byte[] page) {}

  /** Drops those pages, since their session has ended. */
  default void forgetPages() {}

  /**
   * Takes up another group's {@link #floors}, as part of the step that adopts its keys.
   *
   * @param before the map up to that step
   */
  void adopt(byte[] floors, RangeMap before);

  /**
   * Returns what a target should know before records come, so that it can serve them as soon as it
   * adopts them. The {@link #floors} have that too.
   */
  default byte[] definitions() {
    return new byte[0];
  }

  /** Takes up another group's {@link #definitions}, as part of applying a step. */
  default void define(byte[] definitions) {}

  /** Whether this replica is still building something that the definitions ask for. */
  default boolean isBuilding() {
    return false;
  }

  /** Whether the group has never served a key. */
  boolean isBlank();

  /**
   * Starts to read the records of some keys. It may ask which are wanted on any thread.
   *
   * @param rest what an earlier scan on any replica had left, or nothing for all records
   */
  Scan scan(Predicate<Key> wanted, byte[] rest);

  /** The same of all records, for a reader that needs no values. */
  default Scan scanKeys(Predicate<Key> wanted) {
    return scan(wanted, new byte[0]);
  }

  /** Whether the group's own work has lately been so slow that a move should make way. */
  default boolean isStrained() {
    return false;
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

  /** Floors that may be too large for one message. A page is sent again if it has changed. */
  interface Floors {
    /** The most that may be left for the step that adopts the keys. */
    int MOST_REST_BYTES = 24 << 20;

    /** Returns what the pages have left out, for {@link #adopt}. */
    byte[] rest();

    /** Returns about the most bytes that the rest has. */
    default long restBytes() {
      return 0;
    }

    /** Whether the rest is so small that no further page is worth it. */
    default boolean isShort() {
      return true;
    }

    default byte[] nextPage() {
      throw new NoSuchElementException();
    }
  }

  /** One pass through the records. Each page is as it was at the last refresh, or newer. */
  interface Scan {
    /** A read looks at no more than about so many records. */
    int MOST_PASSED = 16_384;

    /** Whether another read can begin, beside those that are under way. */
    boolean canRead();

    /**
     * Reads a page, which may be empty. A later task passes it on, with the number of records that
     * were looked at.
     */
    void read(ObjIntConsumer<Parcel> page);

    boolean isDone();

    /** Whether a later read is sure to look at this record. No read may be under way. */
    boolean willRead(byte[] recordKey);

    /** Says what is left to read, or returns nothing if no other scan could go on from here. */
    byte[] rest();

    /** Makes the rest of the scan see all changes so far. No read may be under way. */
    void refresh();

    void close();
  }
}
