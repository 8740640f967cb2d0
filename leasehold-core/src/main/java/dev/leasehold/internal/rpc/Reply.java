package dev.leasehold.internal.rpc;

import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * The answer that ends a call.
 *
 * @param mark how far the group had committed, if its leader says so; see {@link Sightings}
 * @param queuedMillis the request's {@link QueueTime} at the server
 * @param spent what a shard did with the time for which it had the request
 */
public record Reply(long call, Message body, @Nullable LogMark mark, int queuedMillis, Spent spent)
    implements Answer {
  static final int TAG = 2;
  static final int MARKED_TAG = 12;
  static final int TIMED_TAG = 224;

  public Reply(long call, Message body) {
    this(call, body, null);
  }

  public Reply(long call, Message body, @Nullable LogMark mark) {
    this(call, body, mark, 0);
  }

  public Reply(long call, Message body, @Nullable LogMark mark, int queuedMillis) {
    this(call, body, mark, queuedMillis, Spent.NONE);
  }

  @Override
  public int tag() {
    return queuedMillis > 0 || !spent.isNone() ? TIMED_TAG : mark == null ? TAG : MARKED_TAG;
  }

  @Override
  public void write(Buffer out) {
    Messages.put(out.writeLong(call), body);
    boolean timed = tag() == TIMED_TAG;
    if (timed) {
      out.writeBoolean(mark != null);
    }
    if (mark != null) {
      LogMark.put(out, mark);
    }
    if (timed) {
      Wire.putNumber(out, queuedMillis);
      Spent.put(out, spent);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Saves a copy; equal bodies would be right too.
  public @Nullable Message at(Level level) {
    Message readable = body.at(level);
    return readable == body
        ? this
        : readable == null ? null : new Reply(call, readable, mark, queuedMillis, spent);
  }
}
