package dev.leasehold.internal.call;

import dev.leasehold.internal.feed.PageRead;
import dev.leasehold.internal.feed.PageReads;
import dev.leasehold.internal.member.Context;
import dev.leasehold.store.Call;
import dev.leasehold.store.FeedQuery;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Joins {@link PageReads} to an engine's store, and to its account of which shards answer. */
public final class FeedPages {
  private final Context context;
  private final PageReads reads;

  FeedPages(Context context) {
    this.context = context;
    reads = new PageReads(context.env.clock(), this::read);
  }

  /** See {@link PageReads#ask}. */
  public void ask(PageRead read, Executor thread) {
    if (context.hasStore() && context.store().keepsFeeds()) {
      int shard = context.shards.at(read.query.from());
      context.reach.awaits(shard, context.now());
      reads.ask(read, shard, thread);
    }
  }

  private Call read(FeedQuery query, Consumer<FeedQuery.Page> reply) {
    int shard = context.shards.at(query.from());
    context.reach.awaits(shard, context.now());
    return context
        .store()
        .readFeed(
            query,
            page -> {
              if (!context.isAbandoned()) {
                context.reach.heard(shard);
                reply.accept(page);
              }
            });
  }
}
