package dev.leasehold;

import dev.leasehold.internal.mirror.GivenKeys;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives a handler every present value of a table, and then every change, until it or its member is
 * closed. Use it to keep a copy in memory, or to fill a search engine. Get one from {@link
 * Table#mirror}.
 *
 * <p>A handler that applies the updates in their order ends up with exactly what the table holds.
 * The cluster remembers nothing of a mirror, so each process has a whole one, and a new one starts
 * from the present values.
 *
 * <p>It gives nothing that was not committed, but can be up to 50 ms ahead of {@link Table#get}. A
 * key whose time to live has run out stays until its removal is committed.
 */
public interface Mirror extends AutoCloseable {
  /** Returns whether it has given all present values at least once. */
  boolean isReady();

  /**
   * Returns about how far it is behind. Before it is ready, that is the time since it was opened. A
   * transaction that a fault has left unfinished may come later than this says.
   */
  Duration lag();

  /**
   * Returns a future that completes once it has given every write that was acknowledged before this
   * call. The future fails with {@link NotAppliedException} if that takes longer than the timeout,
   * or the mirror is closed.
   */
  CompletableFuture<Void> catchUp();

  /** Stops it. A handler that is running is interrupted, and waited for up to the timeout. */
  @Override
  void close();

  /**
   * The code that keeps the copy. Its calls come one at a time, on the mirror's own thread, and may
   * block. One that throws anything is made again, after a pause of up to 10 s.
   */
  @FunctionalInterface
  interface Handler<V> {
    /** Takes one or more updates. */
    void handle(List<Update<V>> updates) throws Exception;

    /**
     * Hears that all present values are about to come: at the start, and again if changes have left
     * the store before the mirror came to them. If you override this, begin a new, empty copy,
     * since a key that was deleted meanwhile will not be mentioned. A copy that outlives the
     * process needs that. Otherwise the mirror remembers the keys that it has given, in about 100
     * bytes each, and gives the deletion of each that is gone.
     */
    default void loading() throws Exception {
      GivenKeys.keepCopy();
    }

    /**
     * Hears that the copy is whole. Until then an update may have a lower version than an earlier
     * one of its key, and is then followed by the newer ones again. From now on versions only rise.
     */
    default void loaded() throws Exception {}
  }

  /** A key's state at one version. */
  interface Update<V> {
    /** Returns the key. */
    String key();

    /** Returns a number that rises with each of the key's commits, deletions included. */
    long version();

    /**
     * Decodes the value, which is null if the key has been deleted.
     *
     * @throws CodecException if this build cannot decode it
     */
    @Nullable V value();

    /** Returns {@link #value} as it is stored. */
    byte @Nullable [] bytes();
  }
}
