package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import org.jspecify.annotations.Nullable;

/** The replica does not lead, or no longer does. It names the one that it believes to. */
public record NotLeader(long call, @Nullable Address leader) implements Answer {
  static final int TAG = 3;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    out.writeLong(call).writeBoolean(leader != null);
    if (leader != null) {
      Address.put(out, leader);
    }
  }
}
