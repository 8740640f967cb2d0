package dev.leasehold.internal.feed;

import dev.leasehold.internal.actor.Clock;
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
import java.util.function.LongConsumer;

/** Reads a whole feed on the calling thread, with cursors that only it remembers. */
public final class FeedScan {
  private final String feed;
  private final Function<FeedQuery, FeedQuery.Page> store;
  private final Clock clock;
  private final LongConsumer sleep;
  private final List<Cursor> cursors = new ArrayList<>();

  /** A page, which may be shown from {@code readyNanos} on. */
  private record Held(Cursor.Step step, long readyNanos) {}

  /** Makes a reading. {@code sleep} returns once that many nanoseconds have passed. */
  public FeedScan(
      String feed, Function<FeedQuery, FeedQuery.Page> store, Clock clock, LongConsumer sleep) {
    this.feed = feed;
    this.store = store;
    this.clock = clock;
    this.sleep = sleep;
    for (int part = 0; part < Feeds.PARTS; part++) {
      cursors.add(Cursor.atStartOf(part, clock.historyMillis()));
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
    Map<Integer, Held> ahead = new HashMap<>();
    // The oldest entries are the next to leave, so the range that is furthest behind goes first.
    Queue<Integer> unfinished =
        new PriorityQueue<>(Comparator.comparingLong(i -> cursors.get(i).upToMillis()));
    for (int i = 0; i < cursors.size(); i++) {
      ahead.put(i, readAhead(i));
      unfinished.add(i);
    }
    while (!unfinished.isEmpty()) {
      int i = unfinished.remove();
      int known = cursors.size();
      Held early = ahead.remove(i);
      Held page = early != null ? early : readAhead(i);
      long leftNanos = page.readyNanos - clock.nanos();
      if (leftNanos > 0 && !page.step.entries().isEmpty()) {
        sleep.accept(leftNanos);
      }
      action.accept(page.step.entries());
      cursors.set(i, page.step.next());
      if (page.step.more()) {
        // Its wait passes while the other ranges have their turns.
        ahead.put(i, readAhead(i));
        unfinished.add(i);
      }
      for (int added = known; added < cursors.size(); added++) {
        unfinished.add(added);
      }
    }
  }

  private Held readAhead(int range) {
    Cursor.Step step = ask(range, FeedQuery.MOST_ENTRIES);
    cursors.set(range, step.start());
    return new Held(step, clock.nanos() + Delivery.HOLD_BACK_NANOS);
  }

  /** Reads a range's next page. What that does not cover becomes a new range, the last. */
  private Cursor.Step ask(int range, int limit) {
    Cursor cursor = cursors.get(range);
    long askedMillis = clock.historyMillis();
    FeedQuery.Page page = store.apply(cursor.query(feed, limit));
    if (!page.setting().isOn()) {
      throw off(feed);
    }
    if (page.to() < cursor.to()) {
      cursors.add(cursor.within(page.to(), cursor.to()));
      cursor = cursor.within(cursor.from(), page.to());
      cursors.set(range, cursor);
    }
    Cursor.Step step = cursor.step(page, askedMillis, clock.historyMillis());
    if (step.missed() && cursor.after() != null) {
      throw new IllegalStateException(
          "Items from %s on may have left the store before they were read"
              .formatted(Instant.ofEpochMilli(cursor.upToMillis())));
    }
    return step;
  }
}
