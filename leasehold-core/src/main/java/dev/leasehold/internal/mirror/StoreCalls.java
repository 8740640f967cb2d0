package dev.leasehold.internal.mirror;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Scan;
import java.util.concurrent.locks.LockSupport;

/** What a {@link Follower} needs of its member. Each call starts at once. */
public interface StoreCalls {
  /** A call's answer, which is of use however late it comes. */
  interface Answer<T> {
    /**
     * Waits for it. If it has not come by then, this throws {@link
     * dev.leasehold.NotAppliedException}, and may be called again.
     */
    T await(long untilNanos);
  }

  /** {@code isBehind} says that the page is likely to be full. */
  Answer<FeedQuery.Page> readFeed(FeedQuery query, boolean isBehind);

  Answer<Scan.Page> scan(Scan scan);

  /** Gives the store a setting that it has, and so waits for the commits that do not know it. */
  Answer<HistorySetting> confirm(HistorySetting setting);

  /** Waits so long, or less if the thread is unparked. The simulation has its own time. */
  default void park(long nanos) {
    LockSupport.parkNanos(nanos);
  }

  /** Whether the member still takes calls. */
  boolean isOpen();
}
