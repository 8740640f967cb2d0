package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What members, directory partitions and operators say to the lease group, and its answers. */
public final class LeaseMessages {
  private static final int JOIN = 48;
  private static final int JOINED = 49;
  private static final int RENEW = 50;
  private static final int LEAVE = 51;
  private static final int STANDING = 52;
  private static final int LIST_MEMBERS = 53;
  private static final int MEMBERS = 54;
  private static final int ASK_ROSTER = 55;
  private static final int ROSTER = 56;
  private static final int REVOKE = 57;
  private static final int JOINED_WITH_MAPS = 58;

  private LeaseMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case JOIN -> new Join(Wire.getString(in), in.readLong(), Address.get(in));
      case JOINED -> new Joined(Wire.getNumber(in), Layout.get(in));
      case JOINED_WITH_MAPS -> getJoinedWithMaps(in);
      case RENEW -> new Renew(Identity.get(in));
      case LEAVE -> new Leave(Identity.get(in));
      case STANDING -> new Standing(in.readBoolean());
      case LIST_MEMBERS -> new ListMembers();
      case MEMBERS ->
          new Members(Wire.getList(in, MemberAge::get), Wire.getNumber(in), Wire.getNumber(in));
      case ASK_ROSTER -> new AskRoster(Wire.getNumber(in));
      case ROSTER -> Roster.get(in);
      case REVOKE -> new Revoke(Wire.getNumber(in));
      default -> null;
    };
  }

  private static Joined getJoinedWithMaps(Buffer in) {
    Joined joined =
        new Joined(
            Wire.getNumber(in),
            Layout.get(in)
                .with(Tier.PARTITIONS, RangeMap.get(in))
                .with(Tier.SHARDS, RangeMap.get(in)));
    if (joined.layout.isFounding()) {
      throw new MalformedException("a layout with maps that needs none");
    }
    return joined;
  }

  /**
   * Asks for a member id and a lease. It is answered with {@link Joined}.
   *
   * @param clusterId empty until the process has joined once
   * @param nonce random, so that a resend gets the same id
   */
  public record Join(String clusterId, long nonce, Address address) implements Message {
    @Override
    public int tag() {
      return JOIN;
    }

    @Override
    public void write(Buffer out) {
      Wire.putString(out, clusterId);
      Address.put(out.writeLong(nonce), address);
    }
  }

  /** Admits a member, whose lease counts from when it first sent its {@link Join}. */
  public record Joined(long member, Layout layout) implements Message {
    @Override
    public int tag() {
      return layout.isFounding() ? JOINED : JOINED_WITH_MAPS;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, member);
      Layout.put(out, layout);
      if (!layout.isFounding()) {
        RangeMap.put(out, layout.partitionMap());
        RangeMap.put(out, layout.shardMap());
      }
    }
  }

  /** Names one lease. The join's nonce keeps it apart from any other that got the same id. */
  public record Identity(String clusterId, long member, long nonce) {
    void put(Buffer out) {
      Wire.putString(out, clusterId);
      out.writeLong(member).writeLong(nonce);
    }

    static Identity get(Buffer in) {
      return new Identity(Wire.getString(in), in.readLong(), in.readLong());
    }
  }

  /** Renews a lease, and with it all of the member's keys. It is answered with {@link Standing}. */
  public record Renew(Identity identity) implements Message {
    @Override
    public int tag() {
      return RENEW;
    }

    @Override
    public void write(Buffer out) {
      identity.put(out);
    }
  }

  /** Gives up a lease that the member has ended. It is answered with {@link Standing}. */
  public record Leave(Identity identity) implements Message {
    @Override
    public int tag() {
      return LEAVE;
    }

    @Override
    public void write(Buffer out) {
      identity.put(out);
    }
  }

  /** The lease was renewed, or else it has ended for good. */
  public record Standing(boolean renewed) implements Message {
    @Override
    public int tag() {
      return STANDING;
    }

    @Override
    public void write(Buffer out) {
      out.writeBoolean(renewed);
    }
  }

  /** Asks the leader for {@link Members}. */
  public record ListMembers() implements Message {
    @Override
    public int tag() {
      return LIST_MEMBERS;
    }

    @Override
    public void write(Buffer out) {}
  }

  /**
   * The members that hold a lease, by id.
   *
   * @param renewals how many this replica has granted since it started
   * @param expiries how many leases of this generation ended other than by a clean leave
   */
  public record Members(List<MemberAge> members, long renewals, long expiries) implements Message {
    @Override
    public int tag() {
      return MEMBERS;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(out, members, MemberAge::put);
      Wire.putNumber(out, renewals);
      Wire.putNumber(out, expiries);
    }
  }

  /** A member, and how much of its lease has passed since its last renewal. */
  public record MemberAge(Member member, long leaseAgeMillis) {
    static void put(Buffer out, MemberAge age) {
      Member.put(out, age.member);
      Wire.putNumber(out, age.leaseAgeMillis);
    }

    static MemberAge get(Buffer in) {
      return new MemberAge(Member.get(in), Wire.getNumber(in));
    }
  }

  /** A partition asks for the {@link Roster}, if there is a newer one than it has. No envelope. */
  public record AskRoster(long knownVersion) implements Message {
    @Override
    public int tag() {
      return ASK_ROSTER;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, knownVersion);
    }
  }

  /**
   * Tells a partition who has expired: each id below {@code nextMember} that is not in {@code
   * live}, which is sorted. That stays true for ever, so a roster is safe at any delay and from any
   * replica. No envelope.
   */
  public record Roster(long version, long nextMember, List<Long> live) implements Message {
    public static Roster get(Buffer in) {
      return new Roster(Wire.getNumber(in), Wire.getNumber(in), Wire.getList(in, Wire::getNumber));
    }

    public boolean expired(long member) {
      return member < nextMember && Collections.binarySearch(live, member) < 0;
    }

    @Override
    public int tag() {
      return ROSTER;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, version);
      Wire.putNumber(out, nextMember);
      Wire.putList(out, live, Wire::putNumber);
    }
  }

  /** A partition asks that a member which ignores recalls be renewed no more. No envelope. */
  public record Revoke(long member) implements Message {
    @Override
    public int tag() {
      return REVOKE;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, member);
    }
  }
}
