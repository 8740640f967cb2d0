package dev.leasehold.internal.mirror;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Scan;
import java.util.function.Supplier;

/**
 * What a {@link Follower} needs of its member. Each call starts at once. Its result waits for the
 * answer, or throws {@link dev.leasehold.NotAppliedException} if none comes in time.
 */
public interface StoreCalls {
  Supplier<FeedQuery.Page> readFeed(FeedQuery query);

  Supplier<Scan.Page> scan(Scan scan);

  /** Whether the member still takes calls. */
  boolean isOpen();
}
