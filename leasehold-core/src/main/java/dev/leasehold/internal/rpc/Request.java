package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import io.netty.buffer.ByteBuf;

/** A call to a replica. The same call may arrive many times, and at several replicas. */
public record Request(long call, Message body) implements Message {
  static final int TAG = 1;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteBuf out) {
    Messages.put(out.writeLong(call), body);
  }
}
