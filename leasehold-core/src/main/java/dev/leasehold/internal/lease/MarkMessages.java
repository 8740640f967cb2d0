package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.ClusterMemory;

/** How a store reads and replaces its {@linkplain ClusterMemory mark} at the lease group. */
public final class MarkMessages {
  static final Message.Reader READER = Messages.declaredIn(MarkMessages.class);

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

  /** The mark after a {@link SwapMark}. */
  @Tag(162)
  public record Mark(byte[] bytes) implements Message {}
}
