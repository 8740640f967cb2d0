package dev.leasehold.internal.peer;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link PeerMessage.Forward} asks of a key's owner. */
public sealed interface Ask {
  void put(Buffer out);

  /** Returns what an owner of release 0.12.0 is sent in its place. */
  default Ask older() {
    return this;
  }

  /** Whether it asks for the committed value. */
  default boolean reads() {
    return this == Plain.READ || this == Plain.WATCH;
  }

  /** Whether it is a write, or the first half of one. */
  default boolean writes() {
    return this instanceof Write || this == Plain.RESERVE;
  }

  /** Whether it asks for a loan. */
  default boolean borrows() {
    return this == Plain.BORROW || this == Plain.TRY_BORROW;
  }

  static Ask get(Buffer in) {
    int kind = in.readUnsignedByte();
    return switch (kind) {
      case Run.KIND, Run.LIVING_KIND ->
          new Run(
              Stamp.get(in),
              Signature.get(in),
              Value.get(in),
              Wire.getList(in, Encodings::getKey),
              Wire.getList(in, Loan::get),
              kind == Run.KIND ? List.of() : Wire.getList(in, Wire::getNumber),
              null);
      case Swap.KIND, Swap.CAUSED_KIND, Swap.INTENTS_KIND -> Swap.get(in, kind);
      case Restore.KIND ->
          new Restore(Stamp.get(in), Wire.getNumber(in), Value.get(in), Value.get(in));
      case Erase.KIND -> new Erase(Stamp.get(in));
      case Expire.KIND -> new Expire(in.readLong());
      default -> Wire.getEnum(in.readerIndex(in.readerIndex() - 1), Plain.ALL);
    };
  }

  /** The asks that need nothing but the key. */
  enum Plain implements Ask {
    /** The committed value. */
    READ,
    /** The newest value, committed or not, with other writers held back until a {@link Swap}. */
    RESERVE,
    /** A loan. */
    BORROW,
    /** The key itself. */
    TAKE,
    /** That the owner give the key up. */
    RELEASE,
    /** A loan, unless that means waiting for another transaction. */
    TRY_BORROW,
    /** As {@link #READ}, and an alarm that rings when the value changes. */
    WATCH;

    private static final List<Plain> ALL = List.of(values());

    @Override
    public void put(Buffer out) {
      out.writeByte(ordinal());
    }
  }

  /** An ask that commits. */
  sealed interface Write extends Ask {
    Stamp stamp();

    Cause cause();
  }

  /**
   * Runs a procedure.
   *
   * @param keys all of its keys, in the caller's order, the forwarded one among them
   * @param loans those that the caller owns, lent ahead to save a round trip
   * @param livesMillis empty, or each key's time to live, of which some may be 0
   * @param logic never encoded: the code itself, when a caller runs a transaction that the owner
   *     lacks
   */
  record Run(
      Stamp stamp,
      Signature procedure,
      Value argument,
      List<Key> keys,
      List<Loan> loans,
      List<Long> livesMillis,
      @Nullable Logic logic)
      implements Write {
    static final int KIND = 64;
    static final int LIVING_KIND = 67;

    @Override
    public Cause cause() {
      return Cause.calling(procedure, argument);
    }

    @Override
    public Ask older() {
      return stamp.timer() == null
          ? this
          : new Run(stamp.withoutSender(), procedure, argument, keys, loans, livesMillis, logic);
    }

    @Override
    public void put(Buffer out) {
      Stamp.put(out.writeByte(livesMillis.isEmpty() ? KIND : LIVING_KIND), stamp);
      Signature.put(out, procedure);
      Value.put(out, argument);
      Wire.putList(out, keys, Encodings::putKey);
      Wire.putList(out, loans, Loan::put);
      if (!livesMillis.isEmpty()) {
        Wire.putList(out, livesMillis, Wire::putNumber);
      }
    }
  }

  /**
   * Commits what a function did in the caller's process.
   *
   * @param after the key's newest write must be this one, or the swap conflicts; 0 for any
   * @param endsReservation whether it is the last that the caller computed from one reservation
   * @param value the new value if the outcome is applied; otherwise what {@link #unapplied} returns
   * @param foundAlive whether the function was shown a value whose time to live had yet to run out
   */
  record Swap(
      Stamp stamp,
      long after,
      boolean endsReservation,
      Receipt.Outcome outcome,
      Value value,
      Value result,
      Cause cause,
      List<Intent> intents,
      boolean foundAlive)
      implements Write {
    static final int KIND = 65;

    /** It ends with its cause, since its values imply another, or its timer may be kept. */
    static final int CAUSED_KIND = 69;

    /** It ends with its cause and its intents. */
    static final int INTENTS_KIND = 71;

    private static final Value NO_RECEIPT = Value.of(new byte[0]);

    private static final int ENDS_RESERVATION = 1;
    private static final int FOUND_ALIVE = 2;

    /** One that no function has computed, and that has no intents. */
    public Swap(
        Stamp stamp,
        long after,
        boolean endsReservation,
        Receipt.Outcome outcome,
        Value value,
        Value result,
        Cause cause) {
      this(stamp, after, endsReservation, outcome, value, result, cause, List.of(), false);
    }

    /**
     * Returns the marks of an outcome other than applied.
     *
     * @param leavesReceipt false for a failure that its id {@linkplain Stamp#outlives outlives}
     * @param foundDue whether the function was shown no value because its time was up
     */
    public static Value unapplied(boolean leavesReceipt, boolean foundDue) {
      if (foundDue) {
        return Value.of(new byte[] {(byte) (leavesReceipt ? 1 : 0)});
      }
      return leavesReceipt ? Value.ABSENT : NO_RECEIPT;
    }

    public boolean leavesReceipt() {
      byte[] marks = value.bytes();
      return outcome == Receipt.Outcome.APPLIED
          || marks == null
          || (marks.length > 0 && marks[0] == 1);
    }

    /** Returns the key's value after this swap. */
    public Value replace(Value before) {
      if (outcome == Receipt.Outcome.APPLIED) {
        return value;
      }
      return value.size() > 0 ? Value.ABSENT : before;
    }

    @Override
    public Ask older() {
      return stamp.timer() == null && !foundAlive
          ? this
          : new Swap(
              stamp.withoutSender(),
              after,
              endsReservation,
              outcome,
              value,
              result,
              cause,
              intents,
              false);
    }

    private static Cause implied(Value value, Value result) {
      return value.bytes() == null ? Cause.DELETE : result == value ? Cause.UPDATE : Cause.PUT;
    }

    @Override
    public void put(Buffer out) {
      boolean caused =
          outcome == Receipt.Outcome.APPLIED
              ? cause.kind() != implied(value, result).kind()
              : stamp.timer() != null && stamp.timer().sender() != null;
      int kind = !intents.isEmpty() ? INTENTS_KIND : caused ? CAUSED_KIND : KIND;
      Stamp.put(out.writeByte(kind), stamp);
      int flags = (endsReservation ? ENDS_RESERVATION : 0) | (foundAlive ? FOUND_ALIVE : 0);
      out.writeLong(after).writeByte(flags).writeByte(outcome.ordinal());
      Value.put(out, value);
      out.writeBoolean(result == value);
      if (result != value) {
        Value.put(out, result);
      }
      if (kind != KIND) {
        Cause.put(out, cause);
      }
      if (kind == INTENTS_KIND) {
        Wire.putList(out, intents, Intent::put);
      }
    }

    private static Swap get(Buffer in, int kind) {
      Stamp stamp = Stamp.get(in);
      long after = in.readLong();
      int flags = in.readUnsignedByte();
      Receipt.Outcome outcome = Encodings.getOutcome(in);
      Value value = Value.get(in);
      Value result = in.readBoolean() ? value : Value.get(in);
      Cause cause = kind != KIND ? Cause.get(in) : implied(value, result);
      List<Intent> intents = kind == INTENTS_KIND ? Wire.getList(in, Intent::get) : List.of();
      return new Swap(
          stamp,
          after,
          (flags & ENDS_RESERVATION) != 0,
          outcome,
          value,
          result,
          cause,
          intents,
          (flags & FOUND_ALIVE) != 0);
    }
  }

  /**
   * Sets stored bytes if the key is at this version, with the results of a {@code compareAndSet}.
   *
   * @param state says in the key's history where the bytes are from
   */
  record Restore(Stamp stamp, long version, Value value, Value state) implements Write {
    static final int KIND = 70;

    @Override
    public Cause cause() {
      return new Cause(History.Kind.RESTORE, Signature.NONE, state);
    }

    @Override
    public void put(Buffer out) {
      Stamp.put(out.writeByte(KIND), stamp);
      Wire.putNumber(out, version);
      Value.put(out, value);
      Value.put(out, state);
    }
  }

  /** Deletes the value, and the results in the key's receipts. */
  record Erase(Stamp stamp) implements Write {
    static final int KIND = 66;

    @Override
    public Cause cause() {
      return Cause.ERASE;
    }

    @Override
    public void put(Buffer out) {
      Stamp.put(out.writeByte(KIND), stamp);
    }
  }

  /**
   * Deletes the value if it expires by that time. The answer is the value that its commit leaves. A
   * repeat does no harm, so it leaves no receipt and looks for none.
   */
  record Expire(long byMillis) implements Write {
    static final int KIND = 68;

    private static final Stamp NO_REQUEST = new Stamp(new RequestId("", -1, 0, 0), false, 0);

    @Override
    public Stamp stamp() {
      return NO_REQUEST;
    }

    @Override
    public Cause cause() {
      return Cause.EXPIRE;
    }

    @Override
    public void put(Buffer out) {
      out.writeByte(KIND).writeLong(byMillis);
    }
  }
}
