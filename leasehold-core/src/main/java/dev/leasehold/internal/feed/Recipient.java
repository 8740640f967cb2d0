package dev.leasehold.internal.feed;

import dev.leasehold.store.FeedQuery;
import java.util.List;
import java.util.OptionalLong;

/** Runs a consumer's own code, off the worker's thread. It gets one batch at a time. */
@FunctionalInterface
public interface Recipient {
  /**
   * Handles a batch, in one call of that code or in many. If it throws, it has not taken the batch.
   *
   * @param missedSinceMillis present if entries before these may have left the store unread
   */
  void take(OptionalLong missedSinceMillis, List<Portion> batch, Progress progress);

  /** Asks the code to give its batch up, which other workers have by now. */
  default void interrupt() {}

  /** An entry, but for its first {@code finished} items, which may be more than it has. */
  record Portion(FeedQuery.Entry entry, int finished) {}

  /** Hears how a batch goes, on the worker's thread. */
  interface Progress {
    /**
     * Hears, between two calls, that the batch's first entries are finished, and the first items of
     * the next entry. Returns whether another call may begin. The news of a gap is a call too,
     * which finishes none.
     */
    boolean reached(int entries, int items);

    void ended(Ending ending);
  }

  /** How a batch has ended. */
  enum Ending {
    HANDLED,
    /** It was not to go on. */
    STOPPED,
    FAILED
  }
}
