package dev.leasehold.internal.shard;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/**
 * In 0.7.2 a gateway gave a member a witness of each commit, which the member showed to gateways
 * until one said that the coordinator covered it. Now that is so before a commit is answered.
 */
public final class WitnessMessages {
  static final Message.Reader READER = Messages.declaredIn(WitnessMessages.class);

  private WitnessMessages() {}

  /** An old gateway's verdict that a commit has landed. */
  @Tag(220)
  public record Landed(@Fixed long gateway, byte[] witness) implements Message {}

  /** An old member shows a witness. */
  @Tag(221)
  public record HoldTo(byte[] witness) implements Message {}

  /** Answers a {@link HoldTo}. */
  @Tag(222)
  public record Held(boolean forGood) implements Message {}
}
