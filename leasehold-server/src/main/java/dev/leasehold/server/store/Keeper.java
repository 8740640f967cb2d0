package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that one replica does with the records of one {@link Kind}: it checks and files what commits
 * bring, erases, ages, moves and backs up those records, and answers requests for them. The rest of
 * the shard calls it through {@link Keepers}, and knows no kind.
 *
 * <p>The methods up to {@link #adopted} are part of applying the log, so all replicas must come to
 * the same answers. Records move and are backed up with their keys unless a keeper says otherwise.
 */
interface Keeper {
  /** Whether a write must be refused for what it brings or lacks. It is not asked of a delivery. */
  default boolean refuses(Commit.Write write) {
    return false;
  }

  /** Returns the key of a write that needs a record which is not here, or null if none does. */
  default @Nullable Key lacking(Commit commit) {
    return null;
  }

  /** Files what a commit brings, with its deliveries. Its rows have just been written. */
  void write(Commit commit);

  /** Applies a step if it is one of this kind's own, and otherwise returns null. */
  default @Nullable Outcome apply(Message step) {
    return null;
  }

  /** Hears that the shard's horizon has left this time, in either direction. */
  default void horizonMoved(long beforeMillis) {}

  /** Takes up the cluster's settings after a loss of disks, which was over by this time. */
  default void resumed(List<HistorySetting> settings, long timeMillis) {}

  /** Whether an erasure of a table's key may leave records for {@link #searchErased} to find. */
  default boolean mayHold(String table) {
    return false;
  }

  /** Takes the data out of a record that {@link #searchErased} has found. It may be gone by now. */
  default void erase(byte[] recordKey, Storage storage) {
    storage.delete(recordKey);
  }

  /** Writes one of its records, which a move or a restore brings. */
  default void take(Entry record, Storage storage) {
    storage.put(record.key(), record.value());
  }

  /** Hears that a move has written or deleted a key's row or its patch. */
  default void rowReplaced(byte[] recordKey) {}

  /** Hears that a move or a restore has brought all of its records. */
  default void adopted() {}

  /** Whether any of these keys must not move yet, since work on its records goes on. */
  default boolean isTidying(Predicate<Key> keys) {
    return false;
  }

  /** Returns the search, of the records as they are now, for those that an erasure hides. */
  default ErasedSearch searchErased() {
    return (cursor, key, version, after, found) -> true;
  }

  /** Returns what keeps erased data out of a backup of the records as they are now. */
  default @Nullable Screen screen() {
    return null;
  }

  /** Takes on this kind's requests and chores, for as long as the replica leads. */
  void lead(Leading leading);

  /** Puts what it knows beside its records into {@link Summary#kept}, for a snapshot. */
  default void save() {}

  /** Begins any background work on a snapshot that has just been loaded. */
  default void restored() {}

  /** Whether that work must end before the replica can answer everything. */
  default boolean isPreparing() {
    return false;
  }

  /** Whether it cannot answer yet for a new definition. No move ends here meanwhile. */
  default boolean isBuilding() {
    return false;
  }

  /** Does this replica's own background work, and returns when it needs another turn. */
  default long endTurn() {
    return Long.MAX_VALUE;
  }

  /** Hears that the storage is about to be replaced or closed. */
  default void stop() {}

  /** Returns what a leader reports. */
  default List<Figure> figures() {
    return List.of();
  }

  /**
   * Finds an erased key's older records. It runs off the role's thread, and is asked about one key
   * until it has found all.
   */
  @FunctionalInterface
  interface ErasedSearch {
    /**
     * Adds the keys of as many records from before a version as suit one step of the log, and
     * returns whether that was all.
     *
     * @param after the last one that has been erased in an earlier step, or empty
     */
    boolean add(Storage.Cursor cursor, Key key, long version, byte[] after, List<byte[]> found);
  }

  /** Shows a kind's records as a backup may have them. Any thread may use it. */
  interface Screen {
    /** Returns the key of the record that tells what may be shown of this one, if any is needed. */
    byte @Nullable [] markOf(byte[] recordKey);

    /** Returns what may be shown of a record's value, which is empty if nothing may. */
    byte[] shown(Entry record, byte @Nullable [] mark);
  }
}
