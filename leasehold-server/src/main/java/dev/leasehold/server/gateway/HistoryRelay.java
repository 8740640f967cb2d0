package dev.leasehold.server.gateway;

import dev.leasehold.internal.shard.HistoryMessages.EraseArguments;
import dev.leasehold.internal.shard.HistoryMessages.HistoryRead;
import dev.leasehold.internal.shard.HistoryMessages.HistorySettings;
import dev.leasehold.internal.shard.HistoryMessages.KeepHistory;
import dev.leasehold.internal.shard.HistoryMessages.ListHistory;
import dev.leasehold.internal.shard.HistoryMessages.ReadHistory;
import dev.leasehold.internal.shard.IndexMessages.IndexRead;
import dev.leasehold.internal.shard.IndexMessages.ReadIndex;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes members' requests about history and indexes on to a gateway's store. */
final class HistoryRelay {
  private HistoryRelay() {}

  /** Returns what a store that keeps no history has to say, or null if it is no such question. */
  static @Nullable Message withoutHistory(Message request) {
    if (request instanceof ReadHistory read) {
      return new HistoryRead(HistoryQuery.Page.none(read.query().key().table()), false);
    } else if (request instanceof ListHistory) {
      return new HistorySettings(List.of());
    } else if (request instanceof ReadIndex) {
      return new IndexRead(IndexQuery.Page.of(IndexQuery.State.ABSENT));
    }
    return request instanceof EraseArguments ? new Verdict(true) : null;
  }

  /** Starts the store's call, or returns null if the request is not about history. */
  static @Nullable Call pass(Store store, Message request, Consumer<Message> reply) {
    if (request instanceof ReadHistory read) {
      return store.readHistory(read.query(), page -> reply.accept(new HistoryRead(page, true)));
    } else if (request instanceof ReadIndex read && store.keepsIndexes()) {
      return store.readIndex(read.query(), page -> reply.accept(new IndexRead(page)));
    } else if (request instanceof KeepHistory keep) {
      return store.setHistory(
          keep.setting(), newest -> reply.accept(new HistorySettings(List.of(newest))));
    } else if (request instanceof ListHistory) {
      return store.historySettings(all -> reply.accept(new HistorySettings(all)));
    } else if (request instanceof EraseArguments erase) {
      return store.eraseArguments(
          erase.erased(), erase.upToLife(), () -> reply.accept(new Verdict(true)));
    }
    return null;
  }
}
