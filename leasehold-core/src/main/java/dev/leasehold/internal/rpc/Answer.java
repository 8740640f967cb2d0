package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Message;
import io.netty.buffer.ByteBuf;

/** What a replica sends back for a {@link Request} or a {@link Probe}. */
public sealed interface Answer extends Message permits Reply, NotLeader, Busy, Leading {
  long call();

  @Override
  default void write(ByteBuf out) {
    out.writeLong(call());
  }
}
