package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** How a member learns from the lease group whether keys may expire, and who sweeps a table. */
public final class ExpiryMessages {
  static final Message.Reader READER = Messages.declaredIn(ExpiryMessages.class);

  private ExpiryMessages() {}

  /** Says that the sender gives a table's keys a time to live, and offers to sweep that table. */
  @Tag(166)
  public record UseExpiry(String table) implements Message {}

  /**
   * Every member honours expiry, and none that does not will be admitted.
   *
   * @param sweeps whether it is the asker's turn to sweep the table
   * @param nowMillis the leader's wall time
   */
  @Tag(167)
  public record ExpiryAllowed(boolean sweeps, long nowMillis) implements Message {}

  /**
   * From a coordinator of 0.7.2: names a process that it has admitted and is too old for expiry.
   */
  @Tag(168)
  public record ExpiryRefused(String behind) implements Message {}
}
