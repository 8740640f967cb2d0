package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import org.jspecify.annotations.Nullable;

/** How a {@link RangeMap} travels. These have tags 176 and 177. */
public final class MapMessages {
  private static final int ASK_MAP = 176;
  private static final int MAP_IS = 177;

  private MapMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case ASK_MAP -> new AskMap(Tier.get(in));
      case MAP_IS -> new MapIs(Tier.get(in), RangeMap.get(in));
      default -> null;
    };
  }

  /** Asks any replica of the lease group for {@link MapIs}. */
  public record AskMap(Tier tier) implements Message {
    @Override
    public int tag() {
      return ASK_MAP;
    }

    @Override
    public void write(Buffer out) {
      out.writeByte(tier.ordinal());
    }
  }

  /**
   * The newest map that the sender knows. As the reply to a request about a key, it says that the
   * request did nothing, and belongs where this map says.
   */
  public record MapIs(Tier tier, RangeMap map) implements Message {
    @Override
    public int tag() {
      return MAP_IS;
    }

    @Override
    public void write(Buffer out) {
      RangeMap.put(out.writeByte(tier.ordinal()), map);
    }
  }
}
