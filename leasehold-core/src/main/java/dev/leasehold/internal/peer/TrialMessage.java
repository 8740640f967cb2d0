package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** How a tool, which has no classes, has a member decode values before it writes them. */
public sealed interface TrialMessage extends Message {
  Message.Reader READER = Messages.declaredIn(TrialMessage.class);

  /** With no values, it only asks whether the receiver has the table's classes. */
  @Tag(122)
  record TryToRead(long number, String table, List<byte[]> values) implements TrialMessage {}

  /**
   * Answers {@link TryToRead}.
   *
   * @param problems why each value cannot be read, or "" if it can
   */
  @Tag(123)
  record Tried(long number, boolean hasClasses, List<String> problems) implements TrialMessage {}
}
