package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a server says of itself and of its cluster. Servers trade these, so it is both a request and
 * its answer.
 *
 * @param start a random number that is new at each start of the server, and that an order must name
 * @param file what the server's cluster file says
 * @param hasLog whether the server's folder holds a log of its group, and not just part of a copy
 * @param coordinators where the server last heard that the coordinators are
 * @param shardMap the newest map that it has heard of, if the shards have ever changed
 */
@Tag(131)
public record ServerFacts(
    @Fixed long start,
    boolean isCoordinator,
    FileNumbers file,
    boolean hasLog,
    List<Address> coordinators,
    List<CommitMark> marks,
    @Nullable RangeMap shardMap)
    implements Message {

  public static final Message.Reader READER = Messages.declaredIn(ServerFacts.class);

  /**
   * The numbers of a cluster file that no folder may outlive. The last two decide where keys begin.
   */
  public record FileNumbers(int generation, int foundingShards, int directories) {}

  /** How far a group is known to have committed. */
  public record CommitMark(GroupId group, LogPosition position) {}

  /** Asks a server for its facts, and tells it nothing. */
  @Tag(132)
  public record AskFacts() implements Message {}

  /**
   * The order without which no empty replica begins its group's log. It has no answer.
   *
   * @param start that of the server which is to obey, so that the order is void after a restart
   * @param replicas the new group, which the server must know as the same
   */
  @Tag(133)
  public record BeginGroup(@Fixed long start, GroupId group, List<Address> replicas)
      implements Message {
    /** Returns the request in which it is sent. */
    public Request request() {
      return new Request(0, group, this);
    }
  }

  /** Returns the facts in a message, if it has any. */
  public static Optional<ServerFacts> in(Message message) {
    return message instanceof ServerFacts facts ? Optional.of(facts) : Optional.empty();
  }

  /** Whether these facts show that the coordinator of a cluster file's generation has begun. */
  public boolean showBeginningOf(int generation) {
    return (isCoordinator && hasLog && file.generation() >= generation)
        || (generation == 1 && (hasLog || !marks.isEmpty()));
  }
}
