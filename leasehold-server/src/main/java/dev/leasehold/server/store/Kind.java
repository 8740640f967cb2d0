package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * One kind of record that commits attach to their keys, as far as that needs no shard: which record
 * keys are its own, and how a storage should keep them. Its {@link Keeper} does all the rest.
 * {@link Kinds} lists them all.
 */
interface Kind {
  /** Returns what one replica does with these records. Other kinds' keepers may not exist yet. */
  Keeper keeperFor(ShardState state);

  /** Returns the reader of the steps that only this kind's leader makes. */
  default Message.Reader steps() {
    return (tag, in) -> null;
  }

  /** Returns the bytes with which its records' keys start. No other kind uses them. */
  byte[] firstBytes();

  /**
   * Whether all replicas have the same records. If not, only snapshots carry them, and their first
   * bytes are above all shared ones.
   */
  default boolean isShared() {
    return true;
  }

  /** Returns the key that a record moves with. */
  Key keyOf(byte[] recordKey);

  /**
   * Returns how many bytes at the start of a record's key name its period, or 0 if it is in none.
   * The records of a period expire together, so a storage may give them files of their own.
   */
  default int periodLength(byte[] recordKey) {
    return 0;
  }

  /** Whether its periods are often asked for a record that they lack, and so need filters. */
  default boolean isLookedUp() {
    return false;
  }

  /** Whether one key's records are often read from all of its periods, which few files speed up. */
  default boolean isReadByKey() {
    return false;
  }

  /** Returns the index in which a record is often read in order, if any. */
  default Storage.@Nullable Index indexOf(byte[] recordKey) {
    return null;
  }

  /**
   * Returns the prefix, if any, by which a record is to be found: by {@link Storage#fewKeys} if it
   * is in an index, and otherwise by {@link Storage#readFew}.
   */
  default byte @Nullable [] groupOf(byte[] recordKey) {
    return null;
  }
}
