package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.Objects;

/** What a member asks a shard or a gateway about feeds. */
public final class FeedMessages {
  static final Message.Reader READER = Messages.declaredIn(FeedMessages.class);

  private FeedMessages() {}

  /** Asks the shard that has the range's first position for {@link Store#readFeed}. */
  @Tag(230)
  public record ReadFeed(FeedQuery query, RangeMap map) implements Message {

    /** Returns the answer of a server that has no feeds. Its cursor means the oldest entry. */
    public FeedQuery.Page nothing() {
      long to = map.groups().isEmpty() ? query.to() : Math.min(query.to(), map.endAt(query.from()));
      byte[] next = Objects.requireNonNullElse(query.after(), new byte[0]);
      return new FeedQuery.Page(
          Feeds.firstSetting(query.feed()), to, List.of(), next, next, false, false);
    }
  }

  /** Answers a {@link ReadFeed}. */
  @Tag(231)
  public record FeedRead(FeedQuery.Page page) implements Message {}
}
