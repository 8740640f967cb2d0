package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the two groups of a move say to each other, and what they log. */
public final class MoveMessages {
  public static final Message.Reader READER = Messages.declaredIn(MoveMessages.class);

  private MoveMessages() {}

  /** What a group's log holds about moves. {@link Holdings} applies it. */
  public interface Step extends Reshaping {}

  /** A step that the source asks of the target. */
  interface Order extends Step {}

  /** Opens a session, and closes any other. A resend has the same nonce. */
  @Tag(178)
  record Begin(long nonce, @Fixed int target, RangeMap base) implements Order {}

  /**
   * A {@link Begin} between partitions, which names their coordinator. The versions of their maps
   * begin again at a rebuild, so those cannot tell a partition that was left running.
   */
  @Tag(156)
  public record BeginUnder(int generation, long nonce, int target, RangeMap base)
      implements Reshaping {
    Begin begin() {
      return new Begin(nonce, target, base);
    }
  }

  /** Changes nothing. Only the logs of earlier releases have it. */
  @Tag(105)
  public record ExpectHistory() implements Order {}

  /** The same. */
  @Tag(254)
  public record ExpectLevel(Level needed) implements Order {}

  /** A {@link Shipment} as the logs of releases before 0.12.0 have it. */
  @Tag(179)
  record Page(long session, long number, List<Item> items) implements Order {}

  /** Carries records. The pages of a session are numbered from zero. */
  @Tag(680)
  record Shipment(long session, long number, List<Parcel> parcels) implements Order {}

  /**
   * Goes on with the open session's copy under a new number, so that an earlier leader's pages are
   * refused. Its first page is number one. A target that has not come so far closes the session.
   */
  @Tag(681)
  record Reopen(long nonce, long session, long pages) implements Order {}

  /** Begins a round of a copy, in the source's log. They are numbered from one. */
  @Tag(682)
  record Round(long nonce, Move move, long number, Mark reached) implements Step {}

  /**
   * How far a copy has come: with so many pages of a session, the target has all of a round.
   *
   * @param rest what the scan had left at the end of that round
   */
  record Mark(long round, long session, long pages, long copied, byte[] rest) {
    static final Mark START = new Mark(0, 0, 0, 0, new byte[0]);
  }

  /** Stands for a {@link Session} from a target whose commits are slow. */
  @Tag(683)
  record Strained(Session session) implements Reshaping {}

  /** Carries the source's {@link Cargo#definitions}. It is repeated while the target is unready. */
  @Tag(860)
  record Define(long session, byte[] definitions) implements Order {}

  /** Stands for a {@link Session} from a target that could not yet serve by its definitions. */
  @Tag(861)
  record Unready(Session session) implements Reshaping {}

  /**
   * Asks whether all of the target's replicas can apply a {@link FloorsPage}. It changes nothing,
   * and any other answer than {@link TakesFloors} is a no.
   */
  @Tag(862)
  record OfferFloors(long session) implements Reshaping {
    @Override
    public Message at(Level level) {
      return level.has(Level.V0_13)
          ? this
          : new Define(session, Wire.toBytes(out -> Wire.putNumber(out, 0)));
    }
  }

  @Tag(863)
  record TakesFloors() implements Reshaping {}

  /**
   * Carries some of the source's {@link Cargo.Floors}. It is numbered among the session's pages.
   */
  @Tag(864)
  record FloorsPage(long session, long number, byte[] floors) implements Order {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_13) ? this : null;
    }
  }

  /** Carries the last page, and has the target serve the range. */
  @Tag(180)
  record Adopt(long session, long number, List<Item> items, RangeMap next, byte[] floors)
      implements Order {}

  /** Closes a session for good, so that its range cannot be adopted any more. */
  @Tag(181)
  record Abandon(long session) implements Order {}

  /** Answers an {@link Order}: the target's open session, or zero, and its map, just afterwards. */
  @Tag(182)
  record Session(long open, long nonce, RangeMap map) implements Reshaping {}

  /** Takes up a newer map, which ends a seal. */
  @Tag(183)
  record Learn(RangeMap map) implements Step {}

  /** Stops serving the keys of a move. */
  @Tag(184)
  record Seal(long session, Move move) implements Step {}

  /** Serves them again, since the target will never adopt them in this session. */
  @Tag(185)
  record Unseal(long session) implements Step {}

  /** Deletes records of keys that the group does not have. */
  @Tag(186)
  record Drop(long sweep, List<Item> items) implements Step {}

  /** Says that no such record is left. */
  @Tag(187)
  record Swept(long sweep) implements Step {}
}
