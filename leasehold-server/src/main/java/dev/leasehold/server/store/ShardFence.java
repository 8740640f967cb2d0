package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.Generation;

/** Which coordinator a shard serves. No claim or commit lands under an earlier one's epoch. */
final class ShardFence {
  private Fence fence = Fence.NONE;

  /** A directory passes any epoch that it finds stored, so this can be above the fence's. */
  private int highest;

  Fence get() {
    return fence;
  }

  int highest() {
    return highest;
  }

  boolean isSet() {
    return fence.generation() > 0;
  }

  boolean bars(long epoch) {
    return Generation.ofEpoch(epoch) < fence.generation();
  }

  void raise(Fence other) {
    if (other.generation() > fence.generation()) {
      fence = other;
      highest = Math.max(highest, other.generation());
    }
  }

  /** Until the first fence nothing is noted, since a replica of 0.7.2 would not do the same. */
  void claimed(long epoch) {
    if (isSet()) {
      highest = Math.max(highest, Generation.ofEpoch(epoch));
    }
  }

  /** Takes up the fence of a shard whose keys move here, so that no move lets them out of it. */
  void adopt(ShardFence source) {
    raise(source.fence);
    highest = Math.max(highest, source.highest);
  }

  void write(Buffer out) {
    out.writeInt(fence.generation()).writeLong(fence.coordinator()).writeInt(highest);
  }

  void read(Buffer in) {
    fence = new Fence(in.readInt(), in.readLong());
    highest = in.readInt();
  }
}
