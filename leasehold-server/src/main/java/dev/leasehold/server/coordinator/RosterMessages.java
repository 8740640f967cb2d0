package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.Collections;
import java.util.List;

/** What directory partitions and operators ask the lease group about members, and its answers. */
public final class RosterMessages {
  public static final Message.Reader READER = Messages.declaredIn(RosterMessages.class);

  private RosterMessages() {}

  /** Asks the leader for {@link Members}. */
  @Tag(53)
  public record ListMembers() implements Message {}

  /**
   * The members that hold a lease, by id.
   *
   * @param renewals how many this replica has granted since it started
   * @param expiries how many leases of this generation ended other than by a clean leave
   */
  @Tag(54)
  public record Members(List<MemberAge> members, long renewals, long expiries) implements Message {}

  /** Asks the leader for {@link Running}. */
  @Tag(139)
  public record ListRunning() implements Message {}

  /**
   * The members that hold a lease, and those that are asking for a new one.
   *
   * @param complete whether this leader has led for long enough to have heard them all
   */
  @Tag(140)
  public record Running(List<Address> members, boolean complete) implements Message {
    public boolean isSurelyNobody() {
      return complete && members.isEmpty();
    }
  }

  /** A member, and how much of its lease has passed since its last renewal. */
  public record MemberAge(Member member, long leaseAgeMillis) {}

  /** A partition asks for the {@link Roster}, if there is a newer one than it has. No envelope. */
  @Tag(55)
  public record AskRoster(long knownVersion) implements Message {}

  /**
   * Tells a partition who has expired: each id below {@code nextMember} that is not in {@code
   * live}, which is sorted. That stays true for ever, so a roster is safe at any delay and from any
   * replica. No envelope.
   */
  @Tag(56)
  public record Roster(long version, long nextMember, List<Long> live) implements Message {
    public static Roster get(Buffer in) {
      return Messages.getFields(in, Roster.class);
    }

    public boolean expired(long member) {
      return member < nextMember && Collections.binarySearch(live, member) < 0;
    }
  }

  /** A partition asks that a member which ignores recalls be renewed no more. No envelope. */
  @Tag(57)
  public record Revoke(long member) implements Message {}
}
