package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import org.jspecify.annotations.Nullable;

/** A call to a replica. The same call may arrive many times, and at several replicas. */
public record Request(long call, Message body) implements Message {
  static final int TAG = 1;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Messages.put(out.writeLong(call), body);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Saves a copy; equal bodies would be right too.
  public @Nullable Message at(Level level) {
    Message readable = body.at(level);
    return readable == body ? this : readable == null ? null : new Request(call, readable);
  }
}
