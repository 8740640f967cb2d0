package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How a member learns from the lease group whether every other one can record its writes. */
public final class HistoryPermitMessages {
  static final Message.Reader READER = Messages.declaredIn(HistoryPermitMessages.class);

  private HistoryPermitMessages() {}

  /** Says that the sender is about to have a table keep its history. */
  @Tag(174)
  public record UseHistory() implements Message {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_9) ? this : null;
    }
  }

  /**
   * Says that the members and the store are ready for events. One member tells the coordinator,
   * which from then on sends this with each lease.
   */
  @Tag(159)
  public record EventsInUse() implements Message {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_11) ? this : null;
    }
  }

  /** The members that are too old for history. If there is none, none will be admitted. */
  @Tag(175)
  public record TooOldForHistory(List<Address> members) implements Message {}
}
