package dev.leasehold.server.store;

import dev.leasehold.internal.shard.IndexMessages.IndexRead;
import dev.leasehold.internal.shard.IndexMessages.ReadIndex;
import dev.leasehold.server.index.LayeredIndex;
import dev.leasehold.server.index.Shelf;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * How a leader answers queries. Tables take turns. Blocks that are not in memory are fetched in the
 * background, while later batches go on. Pages are read on the role's thread, so writes wait for no
 * disk, and for a bounded number of pages.
 */
final class IndexQueries {
  private static final int MOST_IN_BATCH = 48;

  /** One thread reads a fetch's blocks in a row, so a batch is fetched in parts, side by side. */
  private static final int IN_ONE_FETCH = 4;

  /** While more queries than this wait for their blocks, no batch begins. */
  private static final int MOST_FETCHING = 2 * MOST_IN_BATCH;

  private record Asked(Caller caller, ReadIndex read) {}

  private final ShardState state;
  private final ShardIndexes indexes;
  private final Shelf shelf;
  private final RangeReads<Asked> reads;
  private int fetching;

  /** Completes when the next batch may begin. */
  private CompletableFuture<List<Runnable>> room = new CompletableFuture<>();

  IndexQueries(ShardState state, ShardIndexes indexes, Shelf shelf, Leading leading) {
    this.state = state;
    this.indexes = indexes;
    this.shelf = shelf;
    this.reads = leading.reads(MOST_IN_BATCH, this::read);
  }

  /** Takes a query that came before this replica last made sure that it leads. */
  void add(Caller caller, ReadIndex read) {
    LayeredIndex index = indexes.named(read.query().index());
    String table = index == null ? "" : index.definition.table();
    reads.add(
        caller,
        table,
        write -> write.key().table().equals(table),
        () -> caller.correctMap(read.map(), state.holdings) ? null : new Asked(caller, read));
  }

  private CompletableFuture<List<Runnable>> read(List<Asked> all) {
    List<Asked> batch = new ArrayList<>(all);
    batch.removeIf(asked -> answer(asked, false));
    room = new CompletableFuture<>();
    fetching += batch.size();
    for (int from = 0; from < batch.size(); from += IN_ONE_FETCH) {
      List<Asked> part = batch.subList(from, Math.min(batch.size(), from + IN_ONE_FETCH));
      shelf.fetch(
          part.stream().flatMap(asked -> needs(asked.read.query()).stream()).distinct().toList(),
          () -> {
            fetching -= part.size();
            offerRoom();
            part.forEach(asked -> answer(asked, true));
          });
    }
    offerRoom();
    return room;
  }

  private void offerRoom() {
    if (fetching <= MOST_FETCHING) {
      room.complete(List.of());
    }
  }

  private List<Shelf.Place> needs(IndexQuery query) {
    LayeredIndex index = indexes.named(query.index());
    return index == null ? List.of() : index.needs(query);
  }

  /**
   * Returns false if the query must wait for its blocks. Keys may have left since the batch began.
   * Those that are only sealed were current then.
   */
  private boolean answer(Asked asked, boolean isFetched) {
    if (indexes.isStopped() || asked.caller.correctMap(asked.read.map(), state.holdings)) {
      return true;
    }
    IndexQuery query = asked.read.query();
    LayeredIndex index = indexes.named(query.index());
    IndexQuery.Page page = IndexQuery.Page.of(IndexQuery.State.ABSENT);
    if (index != null) {
      Predicate<byte[]> own = own(index.definition.table());
      page = isFetched ? index.page(query, own) : index.pageAtHand(query, own);
    }
    if (page != null) {
      indexes.queries++;
      asked.caller.reply(new IndexRead(page));
    }
    return page != null;
  }

  /** Leaves out the keys that a move has brought early or left behind, if there may be any. */
  private @Nullable Predicate<byte[]> own(String table) {
    return state.holdings.holdsOthers()
        ? name -> state.holdings.has(new Key(table, new String(name, StandardCharsets.UTF_8)))
        : null;
  }
}
