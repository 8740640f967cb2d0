package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica who leads. Callers send it in place of their requests while they look for a
 * leader, so every role that takes a {@link Request} must send back its {@link #answer} at once.
 */
public record Probe(long call) implements Message {
  static final int TAG = 5;

  /** Returns the answer of a replica that leads, or that believes {@code leader} to. */
  public Answer answer(boolean leading, @Nullable Address leader) {
    return leading ? new Leading(call) : new NotLeader(call, leader);
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    out.writeLong(call);
  }
}
