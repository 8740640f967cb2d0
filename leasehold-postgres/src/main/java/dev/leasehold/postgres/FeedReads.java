package dev.leasehold.postgres;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads pages of feeds through the procedure {@code read_feed}. */
final class FeedReads {
  /** The database looks at this many entries even if far fewer fill the page. */
  private static final int MOST_ENTRIES = 2000;

  private FeedReads() {}

  static void send(Session session, List<Ask> batch) throws SQLException {
    List<FeedQuery> queries = batch.stream().map(ask -> ask.query).toList();
    Buffer in =
        new Buffer(
            session.call(
                byte[].class,
                "read_feed",
                Lane.BATCH_BYTES,
                FeedQuery.PAGE_BYTES,
                Columns.texts(queries, FeedQuery::feed),
                Columns.numbers(queries, query -> Feeds.firstSetting(query.feed()).era()),
                Columns.numbers(queries, query -> Feeds.partOf(query.from())),
                Columns.bytes(queries, FeedQuery::after),
                Columns.numbers(queries, query -> Math.min(query.limit(), MOST_ENTRIES))));
    for (int i = 0; in.isReadable(); i++) {
      Ask ask = batch.get(i);
      ask.answer(ask.caller, getPage(in, ask.query));
    }
  }

  private static FeedQuery.Page getPage(Buffer in, FeedQuery query) {
    HistorySetting setting = HistorySettings.get(in, query.feed());
    boolean missed = in.readBoolean();
    boolean more = in.readBoolean();
    byte[] start = Columns.getBytes(in);
    byte[] next = Columns.getBytes(in);
    List<FeedQuery.Entry> entries = new ArrayList<>();
    for (int count = in.readInt(); entries.size() < count; ) {
      entries.add(
          new FeedQuery.Entry(
              Schema.keyOf(Columns.getBytes(in)), in.readLong(), Columns.getBytes(in)));
    }
    // The database knows only whole parts.
    entries.removeIf(
        entry -> entry.key().position() < query.from() || entry.key().position() >= query.to());
    return new FeedQuery.Page(setting, query.to(), entries, start, next, more, missed);
  }

  /** A page that is wanted. */
  static final class Ask extends Request {
    private final FeedQuery query;
    private final Consumer<FeedQuery.Page> caller;

    Ask(FeedQuery query, Consumer<FeedQuery.Page> caller) {
      this.query = query;
      this.caller = caller;
    }

    @Override
    long bytes() {
      return Lane.ROW_BYTES;
    }

    @Override
    public String toString() {
      return "to read the feed " + query.feed();
    }
  }
}
