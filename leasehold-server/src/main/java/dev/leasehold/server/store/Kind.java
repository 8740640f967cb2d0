package dev.leasehold.server.store;

import dev.leasehold.store.Key;
/**
 * One kind of record that commits attach to their keys, as far as that needs no shard: which record
 * keys are its own, and how a storage should keep them. {@link Kinds} lists them all.
 */
interface Kind {
  /** Returns the bytes with which its records' keys start. No other kind uses them. */
  byte[] firstBytes();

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
}
