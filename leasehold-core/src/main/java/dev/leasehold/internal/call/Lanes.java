package dev.leasehold.internal.call;

import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The lanes of one shard or owner: one for each kind of work, made when that first comes. */
final class Lanes {
  /** A kind of work. Each has a line and a window of its own, so none waits behind another. */
  enum Kind {
    /** They are many and quick, and would else take the CPU that the writes need. */
    READS(Patience.YIELDING),
    WRITES(Patience.USUAL),
    /** Writes to a key that has many in flight. */
    BUSY_WRITES(Patience.YIELDING),
    /** Calls on a key that has no known owner, or a silent one. */
    COLD_READS(Patience.USUAL),
    COLD_WRITES(Patience.USUAL),
    /** A few large calls take all of a lane's bytes. */
    LARGE_READS(Patience.USUAL),
    LARGE_WRITES(Patience.USUAL),
    /** Watches repeat their reads for ever, and must not make the gate refuse callers. */
    WATCHES(Patience.USUAL),
    /** The writes that the member makes by itself, such as the runs of timers. */
    OWN_WRITES(Patience.USUAL);

    final Patience patience;

    Kind(Patience patience) {
      this.patience = patience;
    }
  }

  private static final int KINDS = Kind.values().length;

  private final AtomicReferenceArray<@Nullable Lane> lanes = new AtomicReferenceArray<>(KINDS);
  private final Function<Kind, Lane> maker;

  Lanes(Function<Kind, Lane> maker) {
    this.maker = maker;
  }

  Lane of(Kind kind) {
    Lane lane = existing(kind);
    if (lane == null) {
      lane = maker.apply(kind);
      lanes.set(kind.ordinal(), lane);
    }
    return lane;
  }

  /** Any thread may ask. */
  @Nullable Lane existing(Kind kind) {
    return lanes.get(kind.ordinal());
  }

  /** Drops the lanes that are unused, and returns whether none is left. */
  boolean tidy() {
    boolean none = true;
    for (int i = 0; i < KINDS; i++) {
      Lane lane = lanes.get(i);
      if (lane != null && lane.isUnused()) {
        lanes.set(i, null);
      } else {
        none &= lane == null;
      }
    }
    return none;
  }
}
