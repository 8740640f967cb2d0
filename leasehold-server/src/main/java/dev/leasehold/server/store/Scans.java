package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Scan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;

/** A leader's scans. One batch at a time is read in the background, so they cannot crowd it. */
final class Scans {
  private static final int MOST_WAITING = 1024;
  private static final int MOST_IN_BATCH = 16;

  private record Waiting(Caller caller, Scan scan, RangeMap map) {}

  private final ShardState state;
  private final LockWaits lockWaits;
  private final Env env;
  private final Queue<Waiting> waiting = new ArrayDeque<>();
  private final Set<Caller> callers = new HashSet<>();
  private boolean reading;

  Scans(ShardState state, LockWaits lockWaits, Env env) {
    this.state = state;
    this.lockWaits = lockWaits;
    this.env = env;
  }

  /** Takes a scan that came before this replica last made sure that it leads. */
  void add(Caller caller, ScanKeys request) {
    Scan scan = request.scan();
    if (callers.size() >= MOST_WAITING || state.summary.loading) {
      caller.busy();
    } else if (callers.add(caller)) {
      // A prepared write may have been acknowledged already. One prepared from now on was not.
      Queue<Attempt> blockers = new ArrayDeque<>();
      state.summary.prepared.forEach(
          (attempt, part) -> {
            if (touches(part, scan)) {
              blockers.add(attempt);
            }
          });
      queueAfter(blockers, new Waiting(caller, scan, request.map()));
    }
  }

  private static boolean touches(Commit part, Scan scan) {
    return part.writes().stream()
        .map(Commit.Write::key)
        .anyMatch(key -> key.table().equals(scan.table()) && key.name().startsWith(scan.prefix()));
  }

  private void queueAfter(Queue<Attempt> blockers, Waiting next) {
    while (!blockers.isEmpty() && !state.summary.prepared.containsKey(blockers.peek())) {
      blockers.remove();
    }
    if (blockers.isEmpty()) {
      waiting.add(next);
    } else if (!lockWaits.park(blockers.remove(), () -> queueAfter(blockers, next))) {
      callers.remove(next.caller);
      next.caller.busy();
    }
  }

  void endTurn() {
    if (reading || waiting.isEmpty() || state.holdings.isSealed()) {
      return;
    }
    int shard = state.holdings.group();
    List<Waiting> batch = new ArrayList<>();
    while (batch.size() < MOST_IN_BATCH && !waiting.isEmpty()) {
      Waiting next = waiting.remove();
      if (next.map.agrees(state.holdings.map(), shard)) {
        batch.add(next);
      } else {
        callers.remove(next.caller);
        next.caller.reply(new MapIs(Tier.SHARDS, state.holdings.map()));
      }
    }
    reading = true;
    Tasks.then(
        state.storage.read(
            cursor ->
                batch.stream()
                    .map(
                        next ->
                            next.scan.table().equals(Scan.TABLES)
                                ? TableNames.page(next.scan, cursor)
                                : new TableScan(
                                        next.scan, key -> next.map.groupOf(key) == shard, cursor)
                                    .page())
                    .toList()),
        env,
        pages -> {
          reading = false;
          for (int i = 0; i < pages.size(); i++) {
            callers.remove(batch.get(i).caller);
            batch.get(i).caller.reply(new KeysScanned(pages.get(i)));
          }
        });
  }
}
