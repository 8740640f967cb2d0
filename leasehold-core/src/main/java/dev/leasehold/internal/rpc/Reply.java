package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import org.jspecify.annotations.Nullable;

/**
 * The answer that ends a call.
 *
 * @param mark how far the group had committed, if its leader says so; see {@link Sightings}
 */
public record Reply(long call, Message body, @Nullable LogMark mark) implements Answer {
  static final int TAG = 2;
  static final int MARKED_TAG = 12;

  public Reply(long call, Message body) {
    this(call, body, null);
  }

  @Override
  public int tag() {
    return mark == null ? TAG : MARKED_TAG;
  }

  @Override
  public void write(Buffer out) {
    Messages.put(out.writeLong(call), body);
    if (mark != null) {
      LogMark.put(out, mark);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Saves a copy; equal bodies would be right too.
  public @Nullable Message at(Level level) {
    Message readable = body.at(level);
    return readable == body ? this : readable == null ? null : new Reply(call, readable, mark);
  }
}
