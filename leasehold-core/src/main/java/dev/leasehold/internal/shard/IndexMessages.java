package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Store;

/** How a member asks a shard or a gateway for its part of a {@link Store#readIndex}. */
public final class IndexMessages {
  static final Message.Reader READER = Messages.declaredIn(IndexMessages.class);

  private IndexMessages() {}

  /** Asks for a page of the entries of the keys that this map gives the shard. */
  @Tag(700)
  public record ReadIndex(IndexQuery query, RangeMap map) implements Message {}

  /** Answers a {@link ReadIndex}. */
  @Tag(701)
  public record IndexRead(IndexQuery.Page page) implements Message {}
}
