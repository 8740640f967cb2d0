package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** How store gateways make themselves known to the lease group, and how members find them there. */
public final class GatewayMessages {
  static final Message.Reader READER = Messages.declaredIn(GatewayMessages.class);

  private GatewayMessages() {}

  /** Tells each replica that the sender is a gateway whose database answers. No envelope. */
  @Tag(163)
  public record Announce() implements Message {}

  /** Asks the leader for {@link Gateways}. A gateway answers it too, to show that it runs. */
  @Tag(164)
  public record ListGateways() implements Message {}

  /**
   * The gateways that serve now, with the one that the caller should use first.
   *
   * @param expected whether the cluster has gateways, even if none of them serves
   */
  @Tag(165)
  public record Gateways(List<Address> serving, boolean expected) implements Message {}

  /** Asks a gateway for {@link Followed}. */
  @Tag(238)
  public record AskFollowed() implements Message {}

  /** The generation of the coordinator that a gateway follows, or 0 if it has met none. */
  @Tag(239)
  public record Followed(int generation) implements Message {}
}
