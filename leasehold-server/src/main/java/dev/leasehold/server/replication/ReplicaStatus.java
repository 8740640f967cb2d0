package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/**
 * What a replica says of itself. A leader that is cut off says that it leads for up to a second.
 *
 * @param appliedIndex the index of the last entry that its role has applied
 * @param replicas its group, as far as it knows
 */
@Tag(117)
@Fixed
public record ReplicaStatus(
    String group,
    Address replica,
    State state,
    long term,
    long appliedIndex,
    List<Address> replicas)
    implements Message {
  static final Message.Reader READER = Messages.declaredIn(ReplicaStatus.class);

  /** A replica's part in its group. */
  public enum State {
    CATCHING_UP,
    FOLLOWER,
    LEADER
  }

  /** Whether the replica's folder was empty, and it has neither voted nor caught up since. */
  public boolean isUnused() {
    return term == 0;
  }

  /** Returns the part of the term that counts elections, which is the one to show. */
  public long elections() {
    return Terms.elections(term);
  }

  /** Replicas with different histories hold data that cannot be merged. */
  public long history() {
    return Terms.history(term);
  }
}
