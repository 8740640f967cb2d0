package dev.leasehold.server.store;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;

/**
 * Hears of every claim and commit that a replica accepts, in log order, with the index of the log
 * entry, which many may share. A replica that restarts repeats those since its last snapshot, and
 * one that is sent a snapshot skips those in it.
 */
public interface Audit extends AutoCloseable {
  /** Records nothing. */
  Audit NONE = new Audit() {};

  /** A key at this version was claimed. */
  default void claimed(long index, Key key, long epoch, long version) {}

  /** A commit landed or, if it spans shards, this shard's part of it did. */
  default void committed(long index, Commit part) {}

  /**
   * The leader is about to acknowledge a commit that all shards have prepared, and none written.
   */
  default void acknowledged(Commit part) {}

  /** Ends a turn. The replies to what was accepted in it are sent only after this call. */
  default void flush() {}

  @Override
  default void close() {}
}
