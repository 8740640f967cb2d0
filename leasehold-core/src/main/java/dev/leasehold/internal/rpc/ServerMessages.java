package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link AddressBook} is kept up to date, and {@link Sightings} are told. These have no
 * envelope.
 */
public final class ServerMessages {
  static final Message.Reader READER = Messages.declaredIn(ServerMessages.class);

  private ServerMessages() {}

  /**
   * Asks the lease group's leader for {@link ServersAre}. It answers only if it has news.
   *
   * @param stamp that of its last answer, or zero
   */
  @Tag(9)
  public record AskServers(long stamp) implements Message {
    /** No other call has a negative id. */
    static final long CALL = -1;

    /** Returns the answer of a follower, whose leader the asker may never have heard of. */
    public NotLeader referTo(@Nullable Address leader) {
      return new NotLeader(CALL, leader);
    }
  }

  /**
   * Says where groups are: all that the lease group's leader knows of, or a leader's own.
   *
   * @param stamp a checksum of the answer to {@link AskServers}; zero for a leader's own group
   */
  @Tag(10)
  public record ServersAre(long stamp, List<Servers> groups) implements Message {
    /** Returns a leader's word on its own group. */
    public static ServersAre own(GroupId group, List<Address> replicas) {
      return new ServersAre(0, List.of(new Servers(group, replicas)));
    }

    public boolean isAll() {
      return stamp != 0;
    }
  }

  /** Tells a coordinator what a process has seen, or a group what the coordinator has been told. */
  @Tag(13)
  public record HaveSeen(boolean byMember, List<Sighting> marks) implements Message {}

  /**
   * Answers a {@link HaveSeen}: the group has served without something, and logged so in a term.
   */
  @Tag(14)
  public record Halted(GroupId group, long term) implements Message {}

  /** What has been seen of one group. */
  public record Sighting(GroupId group, LogMark mark) {}

  /** The replicas of one group. */
  public record Servers(GroupId group, List<Address> replicas) {}
}
