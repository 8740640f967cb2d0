package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The lanes of one shard or owner: one for each kind of work and priority, made when that first
 * comes.
 */
final class Lanes {
  /** A kind of work. Each has a line and a window of its own, so none waits behind another. */
  enum Kind {
    /** They are many and quick, and in a {@link Contest} would else take the writes' CPU. */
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

    private final Patience patience;

    Kind(Patience patience) {
      this.patience = patience;
    }

    Patience patience(Priority priority, boolean contested) {
      return switch (priority) {
        case LOW -> Patience.LEAST;
        case NORMAL -> this == READS && !contested ? Patience.USUAL : patience;
        case HIGH -> Patience.MOST;
      };
    }
  }

  private static final int KINDS = Kind.values().length;

  private final AtomicReferenceArray<@Nullable Lane> lanes =
      new AtomicReferenceArray<>(KINDS * Priority.values().length);
  private final BiFunction<Kind, Priority, Lane> maker;

  Lanes(BiFunction<Kind, Priority, Lane> maker) {
    this.maker = maker;
  }

  Lane of(Kind kind, Priority priority) {
    Lane lane = existing(kind, priority);
    if (lane == null) {
      lane = maker.apply(kind, priority);
      lanes.set(index(kind, priority), lane);
    }
    return lane;
  }

  /** Any thread may ask. */
  @Nullable Lane existing(Kind kind, Priority priority) {
    return lanes.get(index(kind, priority));
  }

  private static int index(Kind kind, Priority priority) {
    return priority.ordinal() * KINDS + kind.ordinal();
  }

  /** Drops the lanes that are unused, and returns whether none is left. */
  boolean tidy() {
    boolean none = true;
    for (int i = 0; i < lanes.length(); i++) {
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
