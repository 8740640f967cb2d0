package dev.leasehold.internal.peer;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link PeerMessage.Response} says. */
public sealed interface Result {
  void put(Buffer out);

  /** Whether it says that a write has a receipt, from this run or an earlier one. */
  default boolean isOutcome() {
    return this instanceof Done
        || this == Plain.OK
        || this instanceof Reused
        || this instanceof ResultGone;
  }

  /**
   * Whether the write that it answers may have run, with an outcome that it does not tell.
   *
   * @param travelled whether the write crossed the network. That may repeat a message, and a member
   *     that is gone may have run the first copy
   */
  default boolean leavesDoubt(boolean travelled) {
    return this == Plain.TIMER_IN_DOUBT
        || (this == Plain.GONE && travelled)
        || (this instanceof Redirect redirect && redirect.inDoubt());
  }

  static Result get(Buffer in) {
    int kind = in.readUnsignedByte();
    return switch (kind) {
      case Found.KIND -> new Found(Value.get(in));
      case Done.KIND -> new Done(Encodings.getOutcome(in), Value.get(in), null);
      case Reserved.KIND ->
          new Reserved(in.readLong(), Value.get(in), Wire.getList(in, NextInLine::get));
      case Lent.KIND -> new Lent(Loan.get(in));
      case Reused.KIND -> new Reused(Encodings.getOutcome(in));
      case ResultGone.KIND -> new ResultGone(Value.get(in));
      case Redirect.KIND ->
          new Redirect(
              in.readBoolean() ? Member.get(in) : null, in.readBoolean(), in.readBoolean());
      default -> Wire.getEnum(in.readerIndex(in.readerIndex() - 1), Plain.ALL);
    };
  }

  /**
   * The results that carry nothing. After all but the first, this copy of the call changed nothing.
   */
  enum Plain implements Result {
    /** A swap is committed as it was sent, or the key was taken or released. */
    OK,
    /** The member that was addressed is leaving or is no longer here. */
    GONE,
    OVERLOADED,
    /** The call's budget ran out before it started. */
    EXPIRED,
    /** The owner lacks the procedure, or one of its tables. */
    NO_PROCEDURE,
    /** Another write came before the swap. */
    CONFLICT,
    /** The owner's lease has lapsed, so it cannot vouch for its value. */
    NO_LEASE,
    /** The request is too old to tell whether it has run. */
    FORGOTTEN,
    /** Never sent. It keeps the ordinals that follow. */
    UNUSED,
    TOO_LARGE,
    /** The write that it was to follow has not run here. */
    OUT_OF_ORDER,
    /** Earlier runs of its function have not returned here, and this one may not either. */
    FUNCTION_STUCK,
    /** The write has intents, and the cluster does not allow those yet. */
    AWAITS_PERMIT,
    STORE_LACKS_TIMERS,
    /**
     * The write's timer may be gone, so it is tried again only if the store still shows it. Unlike
     * the others, this copy may be what ran it.
     */
    TIMER_IN_DOUBT;

    private static final List<Plain> ALL = List.of(values());

    @Override
    public void put(Buffer out) {
      out.writeByte(ordinal());
    }
  }

  /** The committed value. */
  record Found(Value value) implements Result {
    static final int KIND = 64;

    @Override
    public void put(Buffer out) {
      Value.put(out.writeByte(KIND), value);
    }
  }

  /** A write's durable outcome, from this run or from its receipt. The cause is never encoded. */
  record Done(Receipt.Outcome outcome, Value result, @Nullable Throwable cause) implements Result {
    static final int KIND = 65;

    @Override
    public void put(Buffer out) {
      Value.put(out.writeByte(KIND).writeByte(outcome.ordinal()), result);
    }
  }

  /**
   * The newest value, and the name of the write that made it. It comes from the owner, or from the
   * member whose lambdas have just run.
   *
   * @param line the members whose lambdas run next. The receiver answers the first with the value
   *     that its own leave
   */
  record Reserved(long lastWrite, Value value, List<NextInLine> line) implements Result {
    static final int KIND = 66;

    @Override
    public void put(Buffer out) {
      Value.put(out.writeByte(KIND).writeLong(lastWrite), value);
      Wire.putList(out, line, NextInLine::put);
    }
  }

  /** A member's request for a reservation, which another member is to answer. */
  record NextInLine(Member member, long call) {
    static void put(Buffer out, NextInLine next) {
      Member.put(out, next.member);
      out.writeLong(next.call);
    }

    static NextInLine get(Buffer in) {
      return new NextInLine(Member.get(in), in.readLong());
    }
  }

  record Lent(Loan loan) implements Result {
    static final int KIND = 67;

    @Override
    public void put(Buffer out) {
      Loan.put(out.writeByte(KIND), loan);
    }
  }

  /**
   * The receiver does not have the key, or has lost it.
   *
   * @param owner where to try next, if it knows
   * @param confirmed whether the directory has just said so
   * @param inDoubt the write was in a commit whose outcome the receiver does not know
   */
  record Redirect(@Nullable Member owner, boolean confirmed, boolean inDoubt) implements Result {
    static final int KIND = 68;

    @Override
    public void put(Buffer out) {
      out.writeByte(KIND).writeBoolean(owner != null);
      if (owner != null) {
        Member.put(out, owner);
      }
      out.writeBoolean(confirmed).writeBoolean(inDoubt);
    }
  }

  /** The request id has a receipt for other arguments, and that request ended so. */
  record Reused(Receipt.Outcome first) implements Result {
    static final int KIND = 69;

    @Override
    public void put(Buffer out) {
      out.writeByte(KIND).writeByte(first.ordinal());
    }
  }

  /** The write was applied earlier. Only a digest of its result is kept, or nothing if erased. */
  record ResultGone(Value digest) implements Result {
    static final int KIND = 70;

    @Override
    public void put(Buffer out) {
      Value.put(out.writeByte(KIND), digest);
    }
  }
}
