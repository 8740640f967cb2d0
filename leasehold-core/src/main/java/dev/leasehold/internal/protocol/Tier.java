package dev.leasehold.internal.protocol;

import dev.leasehold.internal.wire.Wire;
import io.netty.buffer.ByteBuf;
import java.util.List;

/** The kinds of group over which a {@link RangeMap} spreads keys. The ordinals are stored. */
public enum Tier {
  SHARDS,
  PARTITIONS;

  public static Tier get(ByteBuf in) {
    return Wire.getEnum(in, List.of(values()));
  }
}
