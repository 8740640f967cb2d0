package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.internal.shard.FeedMessages.ReadFeed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Store;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One call of {@link Store#readFeed}. */
final class FeedCall {
  private final FeedQuery query;
  private @Nullable ReadFeed sent;

  private FeedCall(FeedQuery query) {
    this.query = query;
  }

  static Call start(RemoteStore store, FeedQuery query, Consumer<FeedQuery.Page> reply) {
    byte[] after = query.after();
    // An empty cursor was made here, for a server that had no feeds yet.
    FeedCall call =
        new FeedCall(
            after == null || after.length > 0
                ? query
                : new FeedQuery(query.feed(), query.from(), query.to(), null, query.limit()));
    return store.callAll(
        query.from(),
        query.from() + 1,
        call::request,
        answers -> reply.accept(call.pageIn(answers.get(0))));
  }

  private Message request(RangeMap map) {
    sent = new ReadFeed(query, map);
    return sent;
  }

  private FeedQuery.Page pageIn(Message answer) {
    return answer instanceof FeedRead read ? read.page() : Objects.requireNonNull(sent).nothing();
  }
}
