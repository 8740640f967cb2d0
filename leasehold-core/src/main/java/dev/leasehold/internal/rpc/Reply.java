package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import org.jspecify.annotations.Nullable;

/** The answer that ends a call. */
public record Reply(long call, Message body) implements Answer {
  static final int TAG = 2;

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
    return readable == body ? this : readable == null ? null : new Reply(call, readable);
  }
}
