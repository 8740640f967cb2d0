package dev.leasehold.internal.mirror;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Scan;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * What a {@link Follower} needs of its member. Each call starts at once. Its result waits for the
 * answer, or throws {@link dev.leasehold.NotAppliedException} if none comes in time.
 */
public interface StoreCalls {
  Supplier<FeedQuery.Page> readFeed(FeedQuery query);

  Supplier<Scan.Page> scan(Scan scan);

  /** Waits so long, or less if the thread is unparked. The simulation has its own time. */
  default void park(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  /** Whether the member still takes calls. */
  boolean isOpen();
}
