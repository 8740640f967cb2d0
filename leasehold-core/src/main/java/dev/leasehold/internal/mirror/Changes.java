package dev.leasehold.internal.mirror;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.feed.FeedScan;
import dev.leasehold.internal.history.ChangeBody;
import dev.leasehold.internal.mirror.StoreCalls.Answer;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;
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

    boolean isBehind;

    /** The read of its next page, if that is out, and the pass in which it was asked for. */
    @Nullable Answer<FeedQuery.Page> coming;

    long comingPass;

    Range(long from, long to) {
      this.from = from;
      this.to = to;
    }
  }

  /** A pass waits so long for a round of pages before the ranges that have theirs go on. */
  private static final long ROUND_NANOS = 3 * Timing.SECOND_NANOS;

  private final StoreCalls store;
  private final Clock clock;
  private final String feed;
  private final List<Range> ranges = new ArrayList<>();
  private long era;
  private @Nullable HistorySetting unconfirmed;
  private long pass;

  /** Has no place until it is first {@linkplain #settle settled}. */
  Changes(StoreCalls store, Clock clock, String table) {
    this.clock = clock;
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

  /**
   * Returns the feed's setting if it may have been turned on a moment ago. A commit that is under
   * way may then bring no change, and land after the rows have been read.
   */
  @Nullable HistorySetting unconfirmed() {
    return unconfirmed;
  }

  /** Reads each range to what was its end at some moment during this call. */
  void read(Taker taker) throws Gap, InterruptedException {
    pass(FeedQuery.MOST_ENTRIES, taker);
  }

  /** A shard that does not answer fails the pass, but first the other ranges have had a page. */
  private void pass(int limit, Taker taker) throws Gap, InterruptedException {
    pass++;
    for (List<Range> due = due(); !due.isEmpty(); due = due()) {
      List<Answer<FeedQuery.Page>> asked = due.stream().map(range -> ask(range, limit)).toList();
      long untilNanos = clock.nanos() + ROUND_NANOS;
      NotAppliedException failure = null;
      for (int i = 0; i < due.size(); i++) {
        try {
          take(due.get(i), asked.get(i).await(untilNanos), limit, taker);
        } catch (NotAppliedException e) {
          failure = e;
        }
      }
      if (failure != null) {
        throw failure;
      }
    }
  }

  /** A page that an earlier pass has given up waiting for is used when it comes. */
  private Answer<FeedQuery.Page> ask(Range range, int limit) {
    FeedQuery query = new FeedQuery(feed, range.from, range.to, range.after, limit);
    if (limit == 0) {
      return store.readFeed(query, false);
    } else if (range.coming == null) {
      range.coming = store.readFeed(query, range.isBehind);
      range.comingPass = pass;
    }
    return range.coming;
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
    if (page.setting().sinceMillis() == HistorySetting.NOT_YET) {
      unconfirmed = page.setting();
    }
    if (limit > 0 || page.to() < range.to || range.after == null) {
      range.coming = null;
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
    if (limit == 0) {
      range.pass = pass;
    } else {
      range.isBehind = page.more();
      range.pass = page.more() ? range.pass : range.comingPass;
    }
  }

  /** Of the writes that share a commit, only the last was ever the key's stored value. */
  private static Sink.State stateAfter(FeedQuery.Entry entry) {
    byte[][] last = new byte[1][];
    ChangeBody.read(entry, change -> last[0] = change.after().bytes());
    return new Sink.State(entry.key().name(), entry.version(), last[0]);
  }
}
