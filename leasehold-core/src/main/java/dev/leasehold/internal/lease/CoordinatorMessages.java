package dev.leasehold.internal.lease;

import dev.leasehold.internal.wire.Message;

/** Reads the messages of the lease group (tags 48-63) and of the directory (64-79). */
public final class CoordinatorMessages {
  public static final Message.Reader READER =
      DirectoryMessages.READER
          .or(LeaseMessages::read)
          .or(MarkMessages.READER)
          .or(ExpiryMessages.READER)
          .or(TimerMessages.READER)
          .or(FleetMessages.READER)
          .or(GatewayMessages.READER);

  private CoordinatorMessages() {}
}
