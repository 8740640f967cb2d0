package dev.leasehold.internal.protocol;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** The kinds of group over which a {@link RangeMap} spreads keys. The ordinals are stored. */
public enum Tier {
  SHARDS,
  PARTITIONS;

  public static Tier get(Buffer in) {
    return Wire.getEnum(in, List.of(values()));
  }
}
