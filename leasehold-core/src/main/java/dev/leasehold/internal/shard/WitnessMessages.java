package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Witnessed;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** How members carry the {@linkplain Witnessed witnesses} of their commits between gateways. */
public final class WitnessMessages {
  static final Message.Reader READER = Messages.declaredIn(WitnessMessages.class);

  private WitnessMessages() {}

  /**
   * A gateway's verdict that a commit has landed.
   *
   * @param gateway names the process, whose later witnesses stand for its earlier ones too
   */
  @Tag(220)
  public record Landed(@Fixed long gateway, byte[] witness) implements Message {}

  /** Asks for {@link Witnessed#holdTo}. An older gateway is asked something that it can answer. */
  @Tag(221)
  public record HoldTo(byte[] witness) implements Message {}

  /** Answers a {@link HoldTo}. */
  @Tag(222)
  public record Held(boolean forGood) implements Message {}
}
