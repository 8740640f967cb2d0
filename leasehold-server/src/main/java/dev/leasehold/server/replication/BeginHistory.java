package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/**
 * An operator's order to go on from the newest log of some replicas, and to give up whatever only
 * the others hold. Each of them is sent it, and answers with its {@link ReplicaStatus}.
 *
 * @param term the first term of the new history; see {@link Terms}
 * @param replicas the group from now on
 * @param present a majority of those, who must all agree on the first leader
 */
@Tag(130)
record BeginHistory(long term, List<Address> replicas, List<Address> present) implements Message {
  static final Message.Reader READER = Messages.declaredIn(BeginHistory.class);

  /** Whether a replica can obey it without electing a leader that a majority does not know of. */
  boolean isFor(Address replica) {
    return present.contains(replica)
        && replicas.containsAll(present)
        && present.stream().distinct().count() > replicas.size() / 2;
  }
}
