package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.TimerMessages.ReadDueTimers;
import dev.leasehold.internal.shard.TimerMessages.TimersRead;
import dev.leasehold.store.Commit;
import dev.leasehold.store.TimerQuery;
import java.util.NavigableMap;

/** How a leader answers members about timers. Each came before it last made sure that it leads. */
final class TimerRequests {
  private final ShardState state;
  private final TimerGaps known;
  private final RangeReads<RangeReads.SortedWork> reads;

  TimerRequests(ShardState state, TimerGaps known, RangeReads<RangeReads.SortedWork> reads) {
    this.state = state;
    this.known = known;
    this.reads = reads;
  }

  void readDue(Caller caller, ReadDueTimers request) {
    TimerQuery.Due query = request.query();
    RangeMap map = request.map();
    int shard = state.holdings.group();
    reads.add(
        caller,
        query.seesEveryCommit() ? this::changesTimers : null,
        () -> {
          if (caller.correctMap(map, state.holdings) || answerIfUnused(caller)) {
            return null;
          }
          NavigableMap<byte[], byte[]> gaps = known.beginSearch();
          ErasedTimers erased = state.summary.erasedTimers.copy();
          return records -> {
            TimerSearch search = new TimerSearch(records, erased, query.limit());
            TimerQuery.Page page =
                search.due(query, position -> map.groupAt(position) == shard, gaps);
            return () -> {
              known.endSearch(search.gaps);
              caller.reply(new TimersRead(page));
            };
          };
        });
  }

  void readOfKey(Caller caller, TimerQuery.OfKey query) {
    reads.add(
        caller,
        write -> write.key().equals(query.key()) && changesTimers(write),
        () -> {
          if (!state.holdings.has(query.key())) {
            caller.reply(new MapIs(Tier.SHARDS, state.holdings.map()));
            return null;
          } else if (answerIfUnused(caller)) {
            return null;
          }
          ErasedTimers erased = state.summary.erasedTimers.copy();
          return records -> {
            TimerQuery.Page page = new TimerSearch(records, erased, query.limit()).ofKey(query);
            return () -> caller.reply(new TimersRead(page));
          };
        });
  }

  private boolean changesTimers(Commit.Write write) {
    return write.timers() != null || (write.erases() && state.summary.hasTimers);
  }

  private boolean answerIfUnused(Caller caller) {
    if (!state.summary.hasTimers) {
      caller.reply(TimersRead.NONE);
    }
    return !state.summary.hasTimers;
  }
}
