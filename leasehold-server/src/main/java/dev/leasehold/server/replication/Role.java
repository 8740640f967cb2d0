package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.snapshot.SnapshotCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A state machine that a replica group keeps: the leases, a directory partition or a store shard.
 * All calls come on one thread, in the turns of an {@link Actor}.
 *
 * <p>A role starts empty. It is then restored from the newest snapshot, if there is one, and given
 * the entries after it. It gets no message until its replica has caught up.
 */
public interface Role<T> extends Actor, SnapshotCheck, AutoCloseable {
  long ANY_RATE = Long.MAX_VALUE;

  /**
   * Applies a committed entry, with the same effect on every replica.
   *
   * @param attachment what this replica attached, if it proposed the entry and has led since
   */
  void apply(long index, byte[] entry, @Nullable T attachment);

  /**
   * Returns how many bytes of entries a second this role can take for now. It is given no more, and
   * its group's writes slow down to match. Unlike the other calls, this comes on any thread.
   */
  default long bytesPerSecond() {
    return ANY_RATE;
  }

  /** Returns about how much memory a request's values take, while it is kept from this role. */
  default long bytesIn(Message request) {
    return 0;
  }

  /**
   * Whether it still works on a restored state, and would turn some calls away. Until then its
   * replica is not ready, and no leader hands over to it.
   */
  default boolean isPreparing() {
    return false;
  }

  /**
   * Whether its own disk holds it up, so that it slows writes or turns them away. Its replica then
   * hands over to a follower that keeps up, and is handed nothing.
   */
  default boolean isStalled() {
    return false;
  }

  /** Returns the numbers to show to monitoring. It must be quick. */
  default List<Figure> figures() {
    return List.of();
  }

  /** This replica leads, and has applied every entry of earlier terms. */
  void startedLeading();

  /** This replica no longer leads. Its waiting proposals may or may not be applied. */
  void stoppedLeading();

  /**
   * Captures the state as of the last entry applied. It must be quick: the slow part is the write.
   */
  Snapshot snapshot();

  /**
   * Whether a snapshot writes only what has changed, so that it may be taken often to keep restarts
   * short. Any thread may ask.
   */
  default boolean hasIncrementalSnapshots() {
    return false;
  }

  /** Whether a new snapshot would free files that only the last one keeps. Any thread may ask. */
  default boolean wantsSnapshot() {
    return false;
  }

  /**
   * Replaces the whole state with what a {@link Snapshot} wrote, leaving those files as they are.
   */
  void restore(Path directory) throws IOException;

  @Override
  void close();

  /** A captured state. */
  @FunctionalInterface
  interface Snapshot {
    /**
     * Writes the state as synced files in an empty folder. It is called once, on another thread.
     */
    void writeTo(Path directory) throws IOException;
  }
}
