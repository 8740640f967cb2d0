package dev.leasehold.internal.rpc;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import org.jspecify.annotations.Nullable;

/**
 * A call to a replica. The same call may arrive many times, and at several replicas.
 *
 * @param seen what the caller has seen of the named group, which does not answer if it lacks that
 */
public record Request(long call, GroupId group, Message body, @Nullable LogMark seen)
    implements Question {
  static final int TAG = 1;
  static final int NAMED_TAG = 7;
  static final int MARKED_TAG = 11;

  public Request(long call, GroupId group, Message body) {
    this(call, group, body, null);
  }

  /** Makes a request for whichever process has an address. */
  public Request(long call, Message body) {
    this(call, GroupId.UNNAMED, body);
  }

  @Override
  public int tag() {
    return seen != null ? MARKED_TAG : group.isNamed() ? NAMED_TAG : TAG;
  }

  @Override
  public void write(Buffer out) {
    Envelopes.putName(out.writeLong(call), group);
    Messages.put(out, body);
    if (seen != null) {
      LogMark.put(out, seen);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Saves a copy; equal bodies would be right too.
  public @Nullable Message at(Level level) {
    Message readable = body.at(level);
    return readable == body
        ? this
        : readable == null ? null : new Request(call, group, readable, seen);
  }
}
