package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.ClusterMemory;
import java.util.List;

/** How a store reads and replaces its {@linkplain ClusterMemory mark} at the lease group. */
public final class MarkMessages {
  static final Message.Reader READER =
      Messages.declaredIn(MarkMessages.class).or(AnchorMessages.READER);

  private MarkMessages() {}

  private static void check(byte[] mark) {
    if (mark.length > ClusterMemory.MAX_MARK_BYTES) {
      throw new MalformedException("a store's mark of " + mark.length + " bytes");
    }
  }

  /** Replaces the mark if it is as expected. If both are the same, it only asks for the mark. */
  @Tag(161)
  public record SwapMark(byte[] expected, byte[] next) implements Message {
    public SwapMark {
      check(expected);
      check(next);
    }
  }

  /** Says who is answering. It comes just before a mark, and before a lease with no shards. */
  @Tag(173)
  public record CoordinatorIs(int generation, long history, List<Address> servers, boolean hasMark)
      implements Message {}

  /** The mark after a {@link SwapMark}. */
  @Tag(162)
  public record Mark(byte[] bytes) implements Message {}
}
