package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import org.jspecify.annotations.Nullable;

/** How a member learns from the lease group whether keys may expire, and who sweeps a table. */
public final class ExpiryMessages {
  static final Message.Reader READER = Messages.declaredIn(ExpiryMessages.class);

  private ExpiryMessages() {}

  /** Says that the sender gives a table's keys a time to live, and offers to sweep that table. */
  @Tag(166)
  public record UseExpiry(String table) implements Message {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_6) ? this : null;
    }
  }

  /**
   * Every member honours expiry, and none that does not will be admitted.
   *
   * @param sweeps whether it is the asker's turn to sweep the table
   * @param nowMillis the leader's wall time
   */
  @Tag(167)
  public record ExpiryAllowed(boolean sweeps, long nowMillis) implements Message {}

  /** Names a process that has yet to be upgraded. */
  @Tag(168)
  public record ExpiryRefused(String behind) implements Message {}
}
