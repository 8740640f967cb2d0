package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import org.jspecify.annotations.Nullable;

/** How a leader answers the readers of feeds. Each came before it last made sure that it leads. */
final class FeedRequests {
  private final ShardState state;
  private final HistoryUpkeep upkeep;
  private final RangeReads<RangeReads.SortedWork> reads;
  private long entriesRead;

  FeedRequests(ShardState state, HistoryUpkeep upkeep, LockWaits lockWaits, Env env) {
    this.state = state;
    this.upkeep = upkeep;
    this.reads = RangeReads.in(Storage.Index.FEEDS, state, lockWaits, env);
  }

  Figure figure() {
    return new Figure(
        "store_feed_entries_read_total", "Entries of feeds sent to readers", entriesRead);
  }

  void endTurn() {
    reads.endTurn();
  }

  void read(Caller caller, FeedQuery query) {
    reads.add(
        caller,
        query.limit() > 0 ? null : write -> publishesIn(query, write),
        () -> begin(caller, query));
  }

  private static boolean publishesIn(FeedQuery query, Commit.Write write) {
    long position = write.key().position();
    return position >= query.from()
        && position < query.to()
        && write.publishedIn(query.feed()) != null;
  }

  private RangeReads.@Nullable SortedWork begin(Caller caller, FeedQuery query) {
    RangeMap map = state.holdings.map();
    if (map.groupAt(query.from()) != state.holdings.group()) {
      caller.reply(new MapIs(Tier.SHARDS, map));
      return null;
    }
    long to = Math.min(query.to(), map.endAt(query.from()));
    FeedSearch search = new FeedSearch(query, to, state.summary, upkeep.mayHaveMarks());
    if (search.isAtEnd()) {
      answer(caller, search.page());
      return null;
    }
    return records -> {
      search.run(records);
      FeedQuery.Page page = search.page();
      return () -> answer(caller, page);
    };
  }

  private void answer(Caller caller, FeedQuery.Page page) {
    entriesRead += page.entries().size();
    caller.reply(new FeedRead(page));
  }
}
