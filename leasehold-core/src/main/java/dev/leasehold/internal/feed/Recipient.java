package dev.leasehold.internal.feed;

import dev.leasehold.store.FeedQuery;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Runs a consumer's own code, off the worker's thread. It gets one batch at a time. */
@FunctionalInterface
public interface Recipient {
  /**
   * Handles a batch.
   *
   * @param missedSinceMillis present if entries before these may have left the store unread
   * @param done hears, on the worker's thread, whether all of it was handled
   */
  void take(OptionalLong missedSinceMillis, List<FeedQuery.Entry> entries, Consumer<Boolean> done);
}
