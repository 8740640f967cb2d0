package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a replica who leads. Callers send it in place of their requests while they look for a
 * leader, so every role that takes a {@link Request} must send back its {@link #answer} at once.
 */
public record Probe(long call, GroupId group) implements Question {
  static final int TAG = 5;
  static final int NAMED_TAG = 8;

  /** Makes a probe of whichever process has an address. */
  public Probe(long call) {
    this(call, GroupId.UNNAMED);
  }

  /** Returns the answer of a replica that leads, or that believes {@code leader} to. */
  public Answer answer(boolean leading, @Nullable Address leader) {
    return leading ? new Leading(call) : new NotLeader(call, leader);
  }

  @Override
  public int tag() {
    return group.isNamed() ? NAMED_TAG : TAG;
  }

  @Override
  public void write(Buffer out) {
    Envelopes.putName(out.writeLong(call), group);
  }
}
