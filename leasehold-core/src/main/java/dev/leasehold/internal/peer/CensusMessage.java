package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;

/** How a member finds out whether any other uses a table without one of its fields. */
public sealed interface CensusMessage extends Message {
  Message.Reader READER = Messages.declaredIn(CensusMessage.class);

  /** Asks whether the receiver has opened a table with a class that lacks the field at a path. */
  @Tag(45)
  record DoYouLack(String table, String path) implements CensusMessage {}

  /** Answers {@link DoYouLack}. */
  @Tag(46)
  record LackIs(DoYouLack question, boolean lacks) implements CensusMessage {}
}
