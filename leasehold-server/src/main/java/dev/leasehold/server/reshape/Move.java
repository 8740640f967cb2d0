package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** One step of a change of shape: a group gives some of its positions to another. */
public record Move(int from, int to, RangeMap next) {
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
