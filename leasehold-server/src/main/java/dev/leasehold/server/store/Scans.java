package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.store.Scan;
import java.util.function.Function;

/** A leader's scans. */
final class Scans {
  private final Holdings holdings;
  private final Summary summary;
  private final RangeReads<Function<RowCursor, Runnable>> reads;

  Scans(ShardState state, LockWaits lockWaits, Env env) {
    this.holdings = state.holdings;
    this.summary = state.summary;
    this.reads =
        new RangeReads<>(
            state,
            lockWaits,
            env,
            batch ->
                state.storage.readRows(
                    cursor -> batch.stream().map(work -> work.apply(cursor)).toList()));
  }

  void endTurn() {
    reads.endTurn();
  }

  /** Takes a scan that came before this replica last made sure that it leads. */
  void add(Caller caller, ScanKeys request) {
    Scan scan = request.scan();
    reads.add(
        caller,
        scan.table(),
        write ->
            write.key().table().equals(scan.table())
                && write.key().name().startsWith(scan.prefix()),
        () -> caller.correctMap(request.map(), holdings) ? null : work(caller, request));
  }

  private Function<RowCursor, Runnable> work(Caller caller, ScanKeys request) {
    RangeFloors leastVersions = summary.leastVersions;
    return cursor -> read(caller, request, leastVersions, cursor);
  }

  private Runnable read(
      Caller caller, ScanKeys request, RangeFloors leastVersions, RowCursor cursor) {
    Scan scan = request.scan();
    Scan.Page page =
        scan.table().equals(Scan.TABLES)
            ? TableNames.page(scan, cursor)
            : new TableScan(
                    scan,
                    key -> request.map().groupOf(key) == holdings.group(),
                    leastVersions,
                    cursor)
                .page();
    return () -> caller.reply(new KeysScanned(page));
  }
}
