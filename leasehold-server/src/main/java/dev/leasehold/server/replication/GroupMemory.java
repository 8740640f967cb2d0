package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster's servers remember of each other. A group whose replicas are all empty cannot
 * tell its first start from the loss of all its disks, so it asks here. Any thread may call.
 */
public interface GroupMemory {
  /** Whether a group has ever had a leader. */
  enum Past {
    UNKNOWN,
    NEW,
    STARTED
  }

  Past pastOf(String group);

  /** Returns the furthest that a group is known to have committed, or null while that is asked. */
  @Nullable LogPosition committedBy(String group);

  /** Takes a leader's word that its group has committed this far. */
  void sawCommit(String group, LogPosition position);

  /** Takes a leader's word on its group's replicas, when it is elected and when they change. */
  default void sawReplicas(String group, long term, List<Address> replicas) {}

  /** Takes the word of a member, or another caller, that it was answered from this position. */
  default void heardWitness(GroupId group, LogPosition position) {}

  /** Hears that a member runs, which a lease group with no leader has no other way to know. */
  default void heardMember(Address member) {}

  /** Whether enough other servers agree with this one's cluster file for its replicas to serve. */
  default boolean isAgreed() {
    return true;
  }

  /** Hears that an operator has given this server trust-disk. */
  default void acceptLoss() {}

  /** Takes in what another server knows, and returns all that this one does. */
  StartedGroups exchange(StartedGroups heard);
}
