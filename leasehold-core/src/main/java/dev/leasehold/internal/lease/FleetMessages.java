package dev.leasehold.internal.lease;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import java.util.SplittableRandom;

/** How a member learns from the lease group who the other members are. */
public final class FleetMessages {
  static final Message.Reader READER = Messages.declaredIn(FleetMessages.class);

  private FleetMessages() {}

  /** Asks for the members, unless they still are those whose {@link FleetIs#digest} this is. */
  @Tag(62)
  public record AskFleet(@Fixed long known) implements Message {

    public FleetIs answer(List<Member> members) {
      FleetIs all = new FleetIs(members);
      return all.digest() == known ? new FleetIs(List.of()) : all;
    }
  }

  /** The members that hold a lease, or none if the asker knows them. */
  @Tag(63)
  public record FleetIs(List<Member> members) implements Message {
    public long digest() {
      return members.stream().mapToLong(each -> new SplittableRandom(each.id()).nextLong()).sum();
    }
  }
}
