package dev.leasehold.internal.feed;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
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
    for (int i = 0; i < cursors.size(); i++) {
      cursors.set(i, ask(i, 0).next());
    }
  }

  /** Reads each range to its end. After a failure, the next call goes on where this one was. */
  public void read(Consumer<List<FeedQuery.Entry>> action) {
    // A store reports a gap only after a cursor of its own, so every range gets one before the
    // action can take any time.
    Map<Integer, Cursor.Step> firstSteps = new HashMap<>();
    // The oldest entries are the next to leave, so the range that is furthest behind goes first.
    Queue<Integer> unfinished =
        new PriorityQueue<>(Comparator.comparingLong(i -> cursors.get(i).upToMillis()));
    for (int i = 0; i < cursors.size(); i++) {
      if (!cursors.get(i).isPinned()) {
        Cursor.Step step = ask(i, FeedQuery.MOST_ENTRIES);
        cursors.set(i, step.start());
        firstSteps.put(i, step);
      }
      unfinished.add(i);
    }
    while (!unfinished.isEmpty()) {
      int i = unfinished.remove();
      int known = cursors.size();
      Cursor.Step first = firstSteps.remove(i);
      Cursor.Step step = first != null ? first : ask(i, FeedQuery.MOST_ENTRIES);
      action.accept(step.entries());
      cursors.set(i, step.next());
      if (step.more()) {
        unfinished.add(i);
      }
      if (cursors.size() > known) {
        unfinished.add(known);
      }
    }
  }

  /** Reads a range's next page. What that does not cover becomes a new range, the last. */
  private Cursor.Step ask(int range, int limit) {
    Cursor cursor = cursors.get(range);
    long askedMillis = nowMillis.getAsLong();
    FeedQuery.Page page = store.apply(cursor.query(feed, limit));
    if (!page.setting().isOn()) {
      throw off(feed);
    }
    if (page.to() < cursor.to()) {
      cursors.add(cursor.within(page.to(), cursor.to()));
      cursor = cursor.within(cursor.from(), page.to());
      cursors.set(range, cursor);
    }
    Cursor.Step step = cursor.step(page, askedMillis);
    if (step.missed() && cursor.after() != null) {
      throw new IllegalStateException(
          "Items from %s on may have left the store before they were read"
              .formatted(Instant.ofEpochMilli(cursor.upToMillis())));
    }
    return step;
  }
}
