package dev.leasehold.internal.due;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Timer;

/** How a member that has found a timer due has it run by one that has its command. */
public sealed interface DelegateMessage extends Message {
  Message.Reader READER = Messages.declaredIn(DelegateMessage.class);

  /** Asks the receiver to run a timer. */
  @Tag(245)
  record RunTimer(@Fixed long number, Timer timer) implements DelegateMessage {}

  /** The sender is done with a {@link RunTimer}. Only the store says what has become of it. */
  @Tag(246)
  record RunEnded(@Fixed long number) implements DelegateMessage {}
}
