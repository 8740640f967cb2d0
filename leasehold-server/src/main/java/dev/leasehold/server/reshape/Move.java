package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.RangeMap.Range;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One step of a change of shape: a group gives some of its positions to another. */
public record Move(int from, int to, RangeMap next) {
  /** Returns the step in which one group gives another its last so many positions. */
  public static Move of(RangeMap map, int from, int to, long positions) {
    ArrayDeque<Range> ranges = new ArrayDeque<>();
    List<Range> before = map.ranges();
    long left = positions;
    long end = RangeMap.SPACE;
    for (int i = before.size() - 1; i >= 0; i--) {
      Range range = before.get(i);
      long taken = range.group() == from ? Math.min(left, end - range.start()) : 0;
      left -= taken;
      if (taken > 0) {
        ranges.push(new Range(end - taken, to));
      }
      if (taken < end - range.start()) {
        ranges.push(range);
      }
      end = range.start();
    }
    return new Move(from, to, new RangeMap(map.version() + 1, map.groups(), List.copyOf(ranges)));
  }

  /** Returns the version of the map that it starts from. */
  long base() {
    return next.version() - 1;
  }

  /** Whether it takes away a key that the source has. */
  boolean takes(Key key) {
    return next.groupOf(key) != from;
  }

  static void putOptional(Buffer out, @Nullable Move move) {
    out.writeBoolean(move != null);
    if (move != null) {
      put(out, move);
    }
  }

  static @Nullable Move getOptional(Buffer in) {
    return in.readBoolean() ? get(in) : null;
  }

  static void put(Buffer out, Move move) {
    RangeMap.put(out.writeInt(move.from).writeInt(move.to), move.next);
  }

  static Move get(Buffer in) {
    return new Move(in.readInt(), in.readInt(), RangeMap.get(in));
  }
}
