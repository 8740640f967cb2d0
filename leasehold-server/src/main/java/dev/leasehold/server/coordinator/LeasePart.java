package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Something that the lease group keeps besides the leases. It has log entries of its own, which it
 * knows by their first byte, a file of its own in the snapshot, and requests of its own. The calls
 * mean what those of a {@link Role} do.
 */
public interface LeasePart {
  /** What a part may use of its replica, on the role's thread. */
  interface Context {
    Env env();

    /** Returns the group's log. An entry's attachment runs once the entry has been applied. */
    ReplicatedLog<Runnable> log();

    /** Returns the cluster's present shape and addresses. */
    Layout layout();

    /** Returns a tier's logged map, and the change that is being made to it. */
    Plan plan(Tier tier);

    AddressBook book();

    Mandate mandate();

    /** Whether a member's lease has yet to end. */
    boolean isMember(long member);

    /** At the leader, stops renewing every present member, and returns their ids. */
    List<Long> revokeAll();

    /** Returns when an external store last replaced its mark, in Unix milliseconds, or 0. */
    long storeMarkedMillis();
  }

  /** Applies an entry if it is one of this part's, and returns whether it was. */
  boolean apply(byte[] entry);

  /** Captures the state. The snapshot adds its files to the folder of the others. */
  Role.Snapshot snapshot();

  /** Replaces the state. A snapshot of an earlier release has no file of this part. */
  void restore(Path directory) throws IOException;

  /** Begins a term. The role drives {@code rpc}, whose calls end with the term. */
  default void startedLeading(Rpc rpc) {}

  default void stoppedLeading() {}

  /** At the leader, serves a request if it is one of this part's, and returns whether it was. */
  default boolean serve(Caller caller, Message body) {
    return false;
  }

  /** At the leader, whether a member may be admitted now. If not, it is told to ask again. */
  default boolean admits(Address member) {
    return true;
  }

  /** At the leader, whether a move of keys to a shard or a partition may begin now. */
  default boolean mayGetKeys(GroupId group) {
    return true;
  }

  /** At the leader, sends a member what it must have just before its lease. */
  default void welcome(Address member) {}

  /** At the leader, sends a member what it must know while it has a lease, at each grant. */
  default void remind(Address member) {}

  /** At any replica, takes a message that is no request, and returns whether it was this part's. */
  default boolean receive(Address from, Message message) {
    return false;
  }

  /** See {@link Actor#endTurn}. It is called at every replica. */
  default long endTurn() {
    return Long.MAX_VALUE;
  }

  default List<Figure> figures() {
    return List.of();
  }
}
