package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What members say to the lease group, and its answers. */
public final class LeaseMessages {
  private static final int JOINED = 49;
  private static final int JOINED_WITH_MAPS = 58;
  private static final int JOINED_AT_LEVEL = 548;
  private static final Message.Reader DECLARED = Messages.declaredIn(LeaseMessages.class);

  private LeaseMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case JOINED -> new Joined(Wire.getNumber(in), Layout.get(in), Level.OLDEST);
      case JOINED_WITH_MAPS -> getJoinedWithMaps(in);
      case JOINED_AT_LEVEL ->
          new Joined(Wire.getNumber(in), getWithMaps(in), Level.common(in.readUnsignedByte()));
      default -> DECLARED.read(tag, in);
    };
  }

  private static Joined getJoinedWithMaps(Buffer in) {
    Joined joined = new Joined(Wire.getNumber(in), getWithMaps(in), Level.OLDEST);
    if (joined.layout.isFounding()) {
      throw new MalformedException("a layout with maps that needs none");
    }
    return joined;
  }

  private static Layout getWithMaps(Buffer in) {
    return Layout.get(in)
        .with(Tier.PARTITIONS, RangeMap.get(in))
        .with(Tier.SHARDS, RangeMap.get(in));
  }

  /**
   * Asks for a member id and a lease. It is answered with {@link Joined}.
   *
   * @param clusterId empty until the process has joined once
   * @param nonce random, so that a resend gets the same id
   */
  @Tag(48)
  public record Join(String clusterId, @Fixed long nonce, Address address) implements Message {}

  /**
   * Admits a member, whose lease counts from when it first sent its {@link Join}.
   *
   * @param level the {@link ClusterLevel}
   */
  public record Joined(long member, Layout layout, Level level) implements Message {
    public Joined(long member, Layout layout) {
      this(member, layout, Level.CURRENT);
    }

    @Override
    public int tag() {
      if (level != Level.OLDEST) {
        return JOINED_AT_LEVEL;
      }
      return layout.isFounding() ? JOINED : JOINED_WITH_MAPS;
    }

    @Override
    public @Nullable Message at(Level peer) {
      return peer.has(level) ? this : null;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, member);
      Layout.put(out, layout);
      if (tag() != JOINED) {
        RangeMap.put(out, layout.partitionMap());
        RangeMap.put(out, layout.shardMap());
      }
      if (tag() == JOINED_AT_LEVEL) {
        out.writeByte(level.ordinal());
      }
    }
  }

  /** Names one lease. The join's nonce keeps it apart from any other that got the same id. */
  @Fixed
  public record Identity(String clusterId, long member, long nonce) {}

  /** Renews a lease, and with it all of the member's keys. It is answered with {@link Standing}. */
  @Tag(546)
  public record Renew(Identity identity, Known known) implements Message {
    /** A renewal that wants no news of the other members. */
    public Renew(Identity identity) {
      this(identity, new Known(Long.MAX_VALUE, Long.MAX_VALUE, List.of()));
    }
  }

  /**
   * What a member has of the {@link Roster}.
   *
   * @param listedBelow it has the address of each living member with a lower id
   * @param silent the members whose leases it is waiting out
   */
  public record Known(long version, long listedBelow, List<Long> silent) {
    public static final Known NOTHING = new Known(0, 0, List.of());
  }

  /**
   * Tells a member who has a lease. It comes after an admission, with a renewal if the member lacks
   * something, and unasked when a lease has ended. No envelope.
   *
   * @param nonce that of the member's join, so that no other coordinator's news is taken
   * @param newcomers the living members whose ids are {@code since} or higher
   * @param renewals what the leader knows of the members that the renewal called silent
   */
  @Tag(545)
  public record RosterNews(
      @Fixed long nonce, Living living, long since, List<Member> newcomers, List<Renewal> renewals)
      implements Message {}

  /** A member's last renewal came this long ago. */
  public record Renewal(long member, long ageMillis) {}

  /** Gives up a lease that the member has ended. It is answered with {@link Standing}. */
  @Tag(51)
  public record Leave(Identity identity) implements Message {}

  /** The lease was renewed, or else it has ended for good. */
  @Tag(52)
  public record Standing(boolean renewed) implements Message {}

  /**
   * The time of day. The leader sends the group's just before it grants or renews a lease, and each
   * replica sends its own to the others.
   */
  @Tag(169)
  public record TimeIs(long millis) implements Message {}

  /**
   * How long the cluster keeps receipts. It comes just before a store's mark, and before a renewal
   * from another leader than the one that admitted the member.
   */
  @Tag(172)
  public record RetentionIs(long millis) implements Message {
    public RetentionIs {
      if (millis <= 0) {
        throw new MalformedException("a retention of " + millis + " ms");
      }
    }
  }

  /**
   * Comes before and after an admission and with each renewal, with a term of each shard that has
   * had keys.
   */
  @Tag(160)
  public record HistoriesAre(List<Sighting> shards) implements Message {}

  /**
   * Tells the {@link ClusterLevel}. It comes with each renewal of a member that was admitted below
   * it, and a member sends it to a rebuilt coordinator. No envelope.
   */
  @Tag(547)
  public record ClusterLevelIs(int ordinal) implements Message {
    public ClusterLevelIs(Level level) {
      this(level.ordinal());
    }

    public Level level() {
      return Level.common(ordinal);
    }

    @Override
    public @Nullable Message at(Level peer) {
      return peer.has(Level.V0_13) ? this : null;
    }
  }

  /** Sent in place of {@link TimeIs} while the leader knows only two clocks, and they differ. */
  @Tag(170)
  public record TimeBetween(long earliestMillis, long latestMillis) implements Message {}
}
