package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import io.netty.buffer.ByteBuf;

/** The answer that ends a call. */
public record Reply(long call, Message body) implements Answer {
  static final int TAG = 2;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(ByteBuf out) {
    Messages.put(out.writeLong(call), body);
  }
}
