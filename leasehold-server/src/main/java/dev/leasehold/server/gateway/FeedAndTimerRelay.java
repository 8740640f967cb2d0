package dev.leasehold.server.gateway;

import dev.leasehold.internal.shard.FeedMessages.FeedRead;
import dev.leasehold.internal.shard.FeedMessages.ReadFeed;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.shard.TimerMessages.ExpectTimers;
import dev.leasehold.internal.shard.TimerMessages.ReadDueTimers;
import dev.leasehold.internal.shard.TimerMessages.ReadKeyTimers;
import dev.leasehold.internal.shard.TimerMessages.TimersRead;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Store;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes members' requests about feeds and timers on to a gateway's store. */
final class FeedAndTimerRelay {
  private FeedAndTimerRelay() {}

  /** Returns what a store that keeps neither has to say, or null if it is no such question. */
  static @Nullable Message withoutThem(Message request) {
    if (request instanceof ReadFeed read) {
      return new FeedRead(read.nothing());
    }
    return request instanceof ReadDueTimers || request instanceof ReadKeyTimers
        ? TimersRead.NONE
        : null;
  }

  /** Starts the store's call, or returns null if the request is about nothing that it keeps. */
  static @Nullable Call pass(Store store, Message request, Consumer<Message> reply) {
    if (request instanceof ReadFeed read && store.keepsFeeds()) {
      return store.readFeed(read.query(), page -> reply.accept(new FeedRead(page)));
    } else if (!store.keepsTimers()) {
      return null;
    } else if (request instanceof ReadDueTimers read) {
      return store.readTimers(read.query(), page -> reply.accept(new TimersRead(page)));
    } else if (request instanceof ReadKeyTimers read) {
      return store.readTimers(read.query(), page -> reply.accept(new TimersRead(page)));
    } else if (request instanceof ExpectTimers) {
      return store.expectTimers(() -> reply.accept(new Verdict(true)));
    }
    return null;
  }
}
