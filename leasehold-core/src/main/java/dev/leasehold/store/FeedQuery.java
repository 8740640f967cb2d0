package dev.leasehold.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks for the next entries of a {@linkplain Feeds feed} whose keys lie in one range.
 *
 * @param from the lowest {@link Key#position}
 * @param to the position after the highest. The range lies within one of the {@link Feeds#PARTS}.
 * @param after the {@link Page#next} or {@link Page#start} of an earlier page of this feed and era,
 *     whose range held this one; or null to start at the oldest entry. It stays good through
 *     crashes and moves. If the store goes back to older data, it hides nothing that is filed
 *     afterwards.
 * @param limit the most entries. With 0 there are none, and the page ends at the present: after
 *     every commit that anyone could see before this call, and before any that is sent after it.
 */
public record FeedQuery(String feed, long from, long to, byte @Nullable [] after, int limit) {
  /** The highest limit. */
  public static final int MOST_ENTRIES = 10_000;

  /** A store ends a page once it holds about this much. */
  public static final int PAGE_BYTES = 1 << 20;

  public FeedQuery {
    if (limit < 0 || limit > MOST_ENTRIES) {
      throw new IllegalArgumentException(
          "A page holds at most " + MOST_ENTRIES + " entries, not " + limit);
    } else if (from < 0
        || from >= to
        || to > 1L << 32
        || Feeds.partOf(from) != Feeds.partOf(to - 1)) {
      throw new IllegalArgumentException("No part of a feed holds " + from + " to " + to);
    }
  }

  /** What one commit of one key {@linkplain Attachment.Published published} in the feed. */
  public record Entry(Key key, long version, byte[] body) {}

  /**
   * The answer. If the feed is off it is empty, and covers the whole range.
   *
   * @param setting the feed's
   * @param to where the range that this page covers ends. It starts where the query's does, and is
   *     shorter if another part of the store has the rest.
   * @param entries all that are kept between the query's cursor and the next, each key's by rising
   *     version. It may be short, or even empty, before the end.
   * @param start a cursor before these entries, and after all that had left the store by now. So a
   *     reader that had no cursor can come back to them, and is told if they have left meanwhile.
   * @param next the store's own cursor, of at most 64 bytes. A commit that lands later comes after.
   * @param more false if the page has reached what was the end a moment ago
   * @param missed true if an entry between those two cursors has been dropped for its age. It may
   *     also be true whenever the query's cursor is older than the time for which the feed is kept.
   */
  public record Page(
      HistorySetting setting,
      long to,
      List<Entry> entries,
      byte[] start,
      byte[] next,
      boolean more,
      boolean missed) {}
}
