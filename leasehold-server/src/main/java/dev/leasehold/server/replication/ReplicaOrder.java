package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/**
 * An operator's message to one replica, which answers with its {@link ReplicaStatus}.
 *
 * @param replicas the group's new replicas, for {@link Kind#SET_REPLICAS}. For {@link Kind#STATUS},
 *     any that may be leaving: in the middle of a change, the answer has the older list if that
 *     names one.
 */
@Tag(116)
public record ReplicaOrder(Kind kind, List<Address> replicas) implements Message {
  static final Message.Reader READER = Messages.declaredIn(ReplicaOrder.class);

  /** Asks only for the status. */
  public static final ReplicaOrder STATUS = new ReplicaOrder(Kind.STATUS, List.of());

  /** What is ordered. */
  public enum Kind {
    STATUS,

    /** Only the leader answers, and only once the change is committed. */
    SET_REPLICAS,
    /**
     * Asks for the status with the term of the last entry, since an order may have raised its own.
     */
    LAST_ENTRY
  }
}
