package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.HistoryMessages.EraseArguments;
import dev.leasehold.internal.shard.HistoryMessages.HistoryRead;
import dev.leasehold.internal.shard.HistoryMessages.HistorySettings;
import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.internal.shard.HistoryMessages.ListHistory;
import dev.leasehold.internal.shard.HistoryMessages.ReadHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.BackupMessages.LoadHistory;
import dev.leasehold.server.store.HistorySteps.Blank;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a leader answers members about history. Each read came before it last made sure that it
 * leads.
 */
final class HistoryRequests {
  private final ShardState state;
  private final HistoryTables tables;
  private final Proposals proposals;
  private final RangeReads<RangeReads.Work> reads;
  private final Clock clock;
  private final Leading leading;

  HistoryRequests(ShardState state, Leading leading) {
    this.state = state;
    this.tables = state.summary.history;
    this.proposals = leading.proposals;
    this.reads = leading.cursorReads();
    this.clock = leading.env.clock();
    this.leading = leading;
  }

  void takeOn() {
    leading.onRead(ReadHistory.class, (caller, read) -> read(caller, read.query()));
    leading.onQuery(
        ListHistory.class,
        (caller, list) -> answer(caller, list.map(), tables.settings().toList()));
    leading.onChange(LoadHistory.class, this::load);
    leading.onChange(KeepHistory.class, this::keep);
    leading.onChange(
        EraseArguments.class,
        (caller, erase) -> leading.queries.add(caller, () -> eraseArguments(caller, erase)));
  }

  private void load(Caller caller, LoadHistory request) {
    proposals.propose(
        request,
        outcome ->
            leading.copiedSettings.await(
                caller,
                request.tables().settings().toList(),
                () -> caller.verdict(outcome.accepted())));
  }

  private void keep(Caller caller, KeepHistory request) {
    if (state.summary.loading) {
      caller.busy();
      return;
    }
    proposals.propose(
        request,
        outcome -> {
          List<HistorySetting> kept = List.of(tables.of(request.setting().table()).setting());
          leading.copiedSettings.await(caller, kept, () -> answer(caller, request.map(), kept));
        });
  }

  /** Sealed keys may be at their target already, under the settings that went with them. */
  private void answer(Caller caller, RangeMap map, List<HistorySetting> settings) {
    if (state.holdings.isSealed() || state.summary.loading) {
      caller.busy();
    } else if (!caller.correctMap(map, state.holdings)) {
      caller.reply(new HistorySettings(settings));
    }
  }

  /** Answers a query that wants no record. */
  private Message settingOf(Key key) {
    return page(
        tables.of(key.table()).setting(),
        horizonOf(key),
        null,
        new HistorySearch.Found(List.of(), false));
  }

  private void read(Caller caller, HistoryQuery query) {
    if (query.limit() == 0) {
      leading.keyQueries.add(caller, query.key(), () -> settingOf(query.key()));
    } else {
      leading.queries.add(caller, () -> readRecords(caller, query));
    }
  }

  private void readRecords(Caller caller, HistoryQuery query) {
    Key key = query.key();
    reads.add(
        caller,
        write -> write.key().equals(key),
        () -> {
          if (!state.holdings.has(key)) {
            caller.reply(new MapIs(Tier.SHARDS, state.holdings.map()));
            return null;
          }
          TableHistory.Extent table = tables.of(key.table()).extent();
          long horizonMillis = horizonOf(key);
          Store.Reading reading =
              query.wantsRow() ? state.rows.read(key, leading.time.horizonMillis()) : null;
          return new RangeReads.Work(
              HistorySearch.wantedForPage(table, key),
              cursor -> {
                HistorySearch.Found found = new HistorySearch(cursor).page(table, query);
                return () -> caller.reply(page(table.setting(), horizonMillis, reading, found));
              });
        });
  }

  private long horizonOf(Key key) {
    return tables
        .of(key.table())
        .horizonOf(key, Math.max(clock.wallMillis(), state.summary.timeMillis));
  }

  private Message page(
      HistorySetting setting,
      long horizonMillis,
      Store.@Nullable Reading reading,
      HistorySearch.Found found) {
    return new HistoryRead(
        new HistoryQuery.Page(setting, horizonMillis, reading, found.records(), found.more()),
        tables.mayHaveRecords());
  }

  /** Logs one step after another, and answers when a search finds no mention. */
  private void eraseArguments(Caller caller, EraseArguments request) {
    eraseFrom(new byte[0], caller, request);
  }

  /** Each search goes on from the last, or it would pass over all that has been deleted so far. */
  private void eraseFrom(byte[] mention, Caller caller, EraseArguments request) {
    reads.add(
        caller,
        write -> hasArgumentOf(write, request),
        () -> {
          if (caller.correctMap(request.map(), state.holdings)) {
            return null;
          }
          List<TableHistory.Extent> all = tables.histories();
          Predicate<Key> own = key -> request.map().groupOf(key) == state.holdings.group();
          return new RangeReads.Work(
              HistorySearch.wantedForBlank(all, request.erased()),
              cursor -> {
                Blank step =
                    new HistorySearch(cursor)
                        .nextBlank(all, request.erased(), request.upToLife(), own, mention);
                return () -> blank(caller, request, step, mention.length == 0);
              });
        });
  }

  private void blank(Caller caller, EraseArguments request, Blank step, boolean searchedAll) {
    if (step.mentions().isEmpty() && searchedAll) {
      caller.verdict(true);
    } else if (step.mentions().isEmpty()) {
      eraseArguments(caller, request);
    } else if (leading.isCurrent.getAsBoolean()) {
      byte[] last = step.mentions().get(step.mentions().size() - 1);
      proposals.propose(step, outcome -> eraseFrom(last, caller, request));
    }
  }

  private static boolean hasArgumentOf(Commit.Write write, EraseArguments request) {
    Attachment.Records attached = write.records();
    return attached != null
        && attached.records().stream()
            .anyMatch(record -> record.hasArgumentOf(request.erased(), request.upToLife()));
  }
}
