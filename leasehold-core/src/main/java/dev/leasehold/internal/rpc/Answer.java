package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;

/** What a replica sends back for a {@link Request} or a {@link Probe}. */
public sealed interface Answer extends Message permits Reply, NotLeader, Busy, Leading {
  long call();

  @Override
  default void write(Buffer out) {
    out.writeLong(call());
  }
}
