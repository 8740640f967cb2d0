package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How store gateways make themselves known to the lease group, and how members find them there. */
public final class GatewayMessages {
  private static final int ANNOUNCE = 163;
  private static final int LIST_GATEWAYS = 164;
  private static final int GATEWAYS = 165;

  private GatewayMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case ANNOUNCE -> new Announce();
      case LIST_GATEWAYS -> new ListGateways();
      case GATEWAYS -> new Gateways(Wire.getList(in, Address::get), in.readBoolean());
      default -> null;
    };
  }

  /** Tells each replica that the sender is a gateway whose database answers. No envelope. */
  public record Announce() implements Message {
    @Override
    public int tag() {
      return ANNOUNCE;
    }

    @Override
    public void write(Buffer out) {}
  }

  /** Asks the leader for {@link Gateways}. A gateway answers it too, to show that it runs. */
  public record ListGateways() implements Message {
    @Override
    public int tag() {
      return LIST_GATEWAYS;
    }

    @Override
    public void write(Buffer out) {}
  }

  /**
   * The gateways that serve now, with the one that the caller should use first.
   *
   * @param expected whether the cluster has gateways, even if none of them serves
   */
  public record Gateways(List<Address> serving, boolean expected) implements Message {

    @Override
    public int tag() {
      return GATEWAYS;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(out, serving, Address::put);
      out.writeBoolean(expected);
    }
  }
}
