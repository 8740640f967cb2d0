package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** How a leader answers the readers of feeds. Each came before it last made sure that it leads. */
final class FeedRequests {
  private final ShardState state;
  private final Erasures erasures;
  private final RangeReads<RangeReads.SortedWork> reads;
  private final LongAdder entriesRead;

  FeedRequests(ShardState state, RangeReads<RangeReads.SortedWork> reads, LongAdder entriesRead) {
    this.state = state;
    this.erasures = state.keepers.get(Erasures.class);
    this.reads = reads;
    this.entriesRead = entriesRead;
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
    FeedSearch search = new FeedSearch(query, to, state.summary, erasures.mayHaveMarks());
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
    entriesRead.add(page.entries().size());
    caller.reply(new FeedRead(page));
  }
}
