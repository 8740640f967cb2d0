package dev.leasehold.server.replication;

import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica's server knows beyond the replica's own folder: what other servers remember, and
 * which orders it has been given. Any thread may call.
 */
public interface GroupMemory {
  /** Whether this server has been ordered to begin a group, since it started. */
  boolean isOrderedToBegin(String group);

  /** Takes such an order, which counts only if it names this start of the server. */
  default void heardOrder(BeginGroup order) {}

  /** Returns the furthest that a group is known to have committed, or null while that is asked. */
  @Nullable LogPosition committedBy(String group);

  /** The same, but for a coordinator's group only within the history of that term. */
  default @Nullable LogPosition committedBy(String group, long term) {
    return committedBy(group);
  }

  /** Takes a leader's word that its group has committed this far. */
  void sawCommit(String group, LogPosition position);

  /** Hears that a replica here has a log of its group, and not just part of a copy. */
  default void sawLog() {}

  /**
   * Hears that no log of a group that has restarted goes beyond a position. Null takes that back.
   */
  default void sawLogsEnd(String group, @Nullable LogPosition end) {}

  /** Returns the groups here of which no replica has what they are known to have committed. */
  default List<String> rolledBackGroups() {
    return List.of();
  }

  /** Takes the word of a member, or another caller, that it was answered from this position. */
  default void heardWitness(GroupId group, LogPosition position) {}

  /** Takes news of where servers are, for a replica whose role gets no messages yet. */
  default void heardNews(ServersAre news) {}

  /** Whether enough other servers agree with this one's cluster file for its replicas to serve. */
  default boolean isAgreed() {
    return true;
  }

  /** Hears that an operator has given this server trust-disk. */
  default void acceptLoss() {}

  /** Takes in what another server knows. */
  default void heard(ServerFacts facts) {}

  ServerFacts facts();
}
