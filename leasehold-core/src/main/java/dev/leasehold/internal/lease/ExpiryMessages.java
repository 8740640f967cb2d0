package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** How a member learns from the lease group who sweeps a table for expired keys. */
public final class ExpiryMessages {
  static final Message.Reader READER = Messages.declaredIn(ExpiryMessages.class);

  private ExpiryMessages() {}

  /** Says that the sender gives a table's keys a time to live, and offers to sweep that table. */
  @Tag(166)
  public record OfferToSweep(String table) implements Message {}

  /**
   * Answers an {@link OfferToSweep}.
   *
   * @param sweeps whether it is the asker's turn to sweep the table
   * @param nowMillis the leader's wall time
   */
  @Tag(167)
  public record SweepTurn(boolean sweeps, long nowMillis) implements Message {}
}
