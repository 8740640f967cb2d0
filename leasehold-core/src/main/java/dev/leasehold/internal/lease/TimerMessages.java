package dev.leasehold.internal.lease;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/**
 * How members learn from the lease group that the cluster has timers, and who looks for due ones.
 *
 * <p>The keys' positions are cut into {@link #SECTORS} equal sectors, each with one runner. A set
 * of sectors is a number with a bit for each.
 */
public final class TimerMessages {
  public static final int SECTORS = 4;

  static final Message.Reader READER = Messages.declaredIn(TimerMessages.class);

  private TimerMessages() {}

  /** Comes with each lease once any member has offered to run timers. */
  @Tag(240)
  public record TimersInUse() implements Message {}

  /**
   * Says that the store is ready for timers, and offers to run them. It is answered with {@link
   * RunSectors}.
   *
   * @param held the sectors that the sender runs now
   * @param unfit the {@link Unfitness} of the sender for each
   * @param commands the {@linkplain #digest digests} of those that it has registered
   * @param tables the hash codes of the names of those that it has opened
   */
  @Tag(241)
  public record OfferToRun(
      long member, int held, int unfit, @Fixed List<Integer> commands, @Fixed List<Integer> tables)
      implements Message {}

  /**
   * The sectors that the asker is to run.
   *
   * @param awaitsMore whether another member is about to give one up for it
   */
  @Tag(242)
  public record RunSectors(int sectors, boolean awaitsMore) implements Message {}

  /** Asks for members whose offers have both of these. It is answered with {@link AbleMembers}. */
  @Tag(243)
  public record WhoCanRun(@Fixed int command, @Fixed int table) implements Message {}

  /** Some of the members that can run a command on a table, and none only if none can. */
  @Tag(244)
  public record AbleMembers(List<Address> members) implements Message {}

  /** Stands for a command. Two may share a digest, so a member that is named may yet decline. */
  public static int digest(String command, int version) {
    return command.hashCode() * 0x01000193 + version;
  }
}
