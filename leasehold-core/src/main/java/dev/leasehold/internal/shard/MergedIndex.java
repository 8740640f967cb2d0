package dev.leasehold.internal.shard;

import dev.leasehold.internal.index.Pages;
import dev.leasehold.internal.shard.IndexMessages.IndexRead;
import dev.leasehold.internal.shard.IndexMessages.ReadIndex;
import dev.leasehold.store.Call;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.Page;
import java.util.function.Consumer;

/** One page of an index over all parts of a store. */
final class MergedIndex {
  /** By chance a shard has more than its even share of a page, but hardly ever so many sigmas. */
  private static final int SPARE_DEVIATIONS = 4;

  private MergedIndex() {}

  static Call start(RemoteStore store, IndexQuery query, Consumer<Page> reply) {
    return store.callAll(
        map -> new ReadIndex(shareOf(query, Math.max(1, map.owners().size())), map),
        answers ->
            reply.accept(
                Pages.merge(
                    answers.stream().map(answer -> ((IndexRead) answer).page()).toList(), query)));
  }

  private static IndexQuery shareOf(IndexQuery query, int parts) {
    double even = (double) query.limit() / parts;
    int share = (int) Math.min(query.limit(), even + SPARE_DEVIATIONS * Math.sqrt(even) + 2);
    return new IndexQuery(query.index(), query.from(), query.to(), query.backwards(), share);
  }
}
