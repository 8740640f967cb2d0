package dev.leasehold.server.replication;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** The groups that a server knows to have had a leader. It is both a request and its answer. */
@Tag(118)
public record StartedGroups(List<String> names) implements Message {
  public static final Message.Reader READER = Messages.declaredIn(StartedGroups.class);
}
