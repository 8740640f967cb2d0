package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** How a {@link RangeMap} travels. */
public final class MapMessages {
  static final Message.Reader READER = Messages.declaredIn(MapMessages.class);

  private MapMessages() {}

  /** Asks any replica of the lease group for {@link MapIs}. */
  @Tag(176)
  public record AskMap(Tier tier) implements Message {}

  /**
   * The newest map that the sender knows. As the reply to a request about a key, it says that the
   * request did nothing, and belongs where this map says.
   */
  @Tag(177)
  public record MapIs(Tier tier, RangeMap map) implements Message {}
}
