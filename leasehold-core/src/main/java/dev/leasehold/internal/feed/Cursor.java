package dev.leasehold.internal.feed;

import dev.leasehold.internal.history.FeedBody;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far one range of a feed's keys has been read. A part starts as one range, which is split
 * wherever a shard's keys end.
 *
 * @param era the feed's era, in which alone {@code after} means anything; 0 before the first page
 * @param after the store's own cursor, or null for the oldest entry
 * @param upToMillis about up to when the range has been read
 * @param finished what a consumer has handled beyond {@code after}
 */
public record Cursor(
    long from, long to, long era, byte @Nullable [] after, long upToMillis, Finished finished) {
  static Cursor atStartOf(int part, long nowMillis) {
    return new Cursor(
        Feeds.startOf(part), Feeds.startOf(part + 1), 0, null, nowMillis, Finished.NOTHING);
  }

  FeedQuery query(String feed, int limit) {
    return new FeedQuery(feed, from, to, after, limit);
  }

  /** Whether it is at a place of the store's. Only after one can a store tell what has left. */
  boolean isPinned() {
    return after != null && after.length > 0;
  }

  Cursor within(long start, long end) {
    return new Cursor(start, end, era, after, upToMillis, finished);
  }

  Cursor with(Finished items) {
    return new Cursor(from, to, era, after, upToMillis, items);
  }

  /**
   * What a page adds.
   *
   * @param missed whether entries before these may have left the store unread
   * @param start from where to read these entries again, and to be told again what was missed
   */
  record Step(
      boolean missed, Cursor start, List<FeedQuery.Entry> entries, Cursor next, boolean more) {}

  /**
   * Takes a page of a feed that is on. It covers this very range, and was read between two times.
   */
  Step step(FeedQuery.Page page, long askedMillis, long heardMillis) {
    long present = page.setting().era();
    if (era != 0 && era != present) {
      return new Step(
          true,
          this,
          List.of(),
          new Cursor(from, to, present, null, askedMillis, Finished.NOTHING),
          true);
    }
    // The store cannot tell what a reader has missed before its first page.
    boolean missed =
        isPinned() ? page.missed() : heardMillis - upToMillis >= page.setting().keepMillis();
    List<FeedQuery.Entry> entries = page.entries();
    Cursor start = this;
    if (!isPinned() && !missed && !entries.isEmpty()) {
      start =
          new Cursor(from, to, present, page.start(), FeedBody.millisOf(entries.get(0)), finished);
    }
    long millis = askedMillis;
    if (page.more()) {
      millis = entries.isEmpty() ? upToMillis : FeedBody.millisOf(entries.get(entries.size() - 1));
    }
    Cursor next = new Cursor(from, to, present, page.next(), millis, finished.beyond(page));
    return new Step(missed, start, entries, next, page.more());
  }

  /** Writes all but {@link #finished}. */
  static void put(Buffer out, Cursor cursor) {
    Wire.putNumber(out, cursor.from);
    Wire.putNumber(out, cursor.to);
    Wire.putNumber(out, cursor.era);
    Wire.putOptionalBytes(out, cursor.after);
    Wire.putNumber(out, cursor.upToMillis);
  }

  static Cursor get(Buffer in) {
    return new Cursor(
        Wire.getNumber(in),
        Wire.getNumber(in),
        Wire.getNumber(in),
        Wire.getOptionalBytes(in),
        Wire.getNumber(in),
        Finished.NOTHING);
  }
}
