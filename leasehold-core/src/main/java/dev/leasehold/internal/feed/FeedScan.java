package dev.leasehold.internal.feed;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Reads a whole feed on the calling thread, with cursors that only it remembers. */
public final class FeedScan {
  private final String feed;
  private final Function<FeedQuery, FeedQuery.Page> store;
  private final LongSupplier nowMillis;
  private final List<Cursor> cursors = new ArrayList<>();

  public FeedScan(String feed, Function<FeedQuery, FeedQuery.Page> store, LongSupplier nowMillis) {
    this.feed = feed;
    this.store = store;
    this.nowMillis = nowMillis;
    for (int part = 0; part < Feeds.PARTS; part++) {
      cursors.add(Cursor.atStartOf(part, nowMillis.getAsLong()));
    }
  }

  /** Returns the error for a use of a table's changes while they are off. */
  public static IllegalStateException off(String feed) {
    return new IllegalStateException(
        "Table '%s' keeps no changes. Turn them on with changes().keepFor, or `leasehold keep-changes`"
            .formatted(Feeds.tableOf(feed)));
  }

  /** Passes over all that has been committed so far. */
  public void skip() {
    read(0, entries -> {});
  }

  /** Reads each range to its end. After a failure, the next call goes on where this one was. */
  public void read(Consumer<List<FeedQuery.Entry>> action) {
    read(FeedQuery.MOST_ENTRIES, action);
  }

  private void read(int limit, Consumer<List<FeedQuery.Entry>> action) {
    for (int i = 0; i < cursors.size(); ) {
      Cursor cursor = cursors.get(i);
      long askedMillis = nowMillis.getAsLong();
      FeedQuery.Page page = store.apply(cursor.query(feed, limit));
      if (!page.setting().isOn()) {
        throw off(feed);
      }
      if (page.to() < cursor.to()) {
        cursors.add(cursor.within(page.to(), cursor.to()));
        cursor = cursor.within(cursor.from(), page.to());
        cursors.set(i, cursor);
      }
      Cursor.Step step = cursor.step(page, askedMillis);
      if (step.missed() && cursor.after() != null) {
        throw new IllegalStateException(
            "Items from %s on may have left the store before they were read"
                .formatted(Instant.ofEpochMilli(cursor.upToMillis())));
      }
      action.accept(step.entries());
      cursors.set(i, step.next());
      i += step.more() && limit > 0 ? 0 : 1;
    }
  }
}
