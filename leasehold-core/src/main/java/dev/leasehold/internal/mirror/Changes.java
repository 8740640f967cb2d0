package dev.leasehold.internal.mirror;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.feed.FeedScan;
import dev.leasehold.internal.history.ChangeBody;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A place in each range of a table's changes. All ranges are read side by side. */
final class Changes {
  /** Changes may have left the store unread, so the table must be read again. */
  static final class Gap extends Exception {
    private static final long serialVersionUID = 1;
  }

  /** Takes the states of one page. */
  interface Taker {
    void take(List<Sink.State> states) throws InterruptedException;
  }

  private static final class Range {
    final long from;
    long to;
    byte @Nullable [] after;

    /** The last pass in which it was read to its end. */
    long pass;

    Range(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  private final StoreCalls store;
  private final String feed;
  private final List<Range> ranges = new ArrayList<>();
  private long era;
  private long pass;

  /** Has no place until it is first {@linkplain #settle settled}. */
  Changes(StoreCalls store, String table) {
    this.store = store;
    this.feed = Feeds.changesOf(table);
    for (int part = 0; part < Feeds.PARTS; part++) {
      ranges.add(new Range(Feeds.startOf(part), Feeds.startOf(part + 1)));
    }
  }

  /**
   * Returns once every commit that has been acknowledged is in the feed. A range that has no place
   * yet begins after those.
   */
  void settle() throws Gap, InterruptedException {
    pass(0, states -> {});
  }

  /** Reads each range to what was its end at some moment during this call. */
  void read(Taker taker) throws Gap, InterruptedException {
    pass(FeedQuery.MOST_ENTRIES, taker);
  }

  /** A shard that does not answer fails the pass, but first the other ranges have had a page. */
  private void pass(int limit, Taker taker) throws Gap, InterruptedException {
    pass++;
    for (List<Range> due = due(); !due.isEmpty(); due = due()) {
      List<Supplier<FeedQuery.Page>> asked =
          due.stream()
              .map(
                  range ->
                      store.readFeed(new FeedQuery(feed, range.from, range.to, range.after, limit)))
              .toList();
      NotAppliedException failure = null;
      for (int i = 0; i < due.size(); i++) {
        try {
          take(due.get(i), asked.get(i).get(), limit, taker);
        } catch (NotAppliedException e) {
          failure = e;
        }
      }
      if (failure != null) {
        throw failure;
      }
    }
  }

  private List<Range> due() {
    return ranges.stream().filter(range -> range.pass < pass).toList();
  }

  private void take(Range range, FeedQuery.Page page, int limit, Taker taker)
      throws Gap, InterruptedException {
    if (!page.setting().isOn()) {
      throw FeedScan.off(feed);
    }
    era = era == 0 ? page.setting().era() : era;
    if (page.setting().era() != era || (limit > 0 && page.missed())) {
      throw new Gap();
    }
    if (page.to() < range.to) {
      Range rest = new Range(page.to(), range.to);
      rest.after = range.after;
      ranges.add(rest);
      range.to = page.to();
    }
    if (!page.entries().isEmpty()) {
      taker.take(page.entries().stream().map(Changes::stateAfter).toList());
    }
    if (limit > 0 || range.after == null) {
      range.after = page.next();
    }
    if (limit == 0 || !page.more()) {
      range.pass = pass;
    }
  }

  /** Of the writes that share a commit, only the last was ever the key's stored value. */
  private static Sink.State stateAfter(FeedQuery.Entry entry) {
    byte[][] last = new byte[1][];
    ChangeBody.read(entry, change -> last[0] = change.after().bytes());
    return new Sink.State(entry.key().name(), entry.version(), last[0]);
  }
}
