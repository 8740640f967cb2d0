package dev.leasehold.internal.peer;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What members say to each other. A member also sends these to itself, without encoding them. */
public sealed interface PeerMessage extends Message {
  Message.Reader READER = Messages.declaredIn(PeerMessage.class).or(PeerMessage::read);

  private static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case Forward.TAG, Forward.SHORT_TAG, Forward.LONG_TAG ->
          Messages.inForm(tag, Forward.get(in, tag));
      case Response.TAG -> new Response(in.readLong(), Result.get(in), Wire.getNumber(in));
      case Response.QUEUED_TAG ->
          Messages.inForm(
              tag,
              new Response(
                  in.readLong(),
                  Result.get(in),
                  Wire.getNumber(in),
                  QueueTime.received(Wire.getNumber(in)),
                  QueueTime.received(Wire.getNumber(in)),
                  Spent.get(in)));
      case Responses.TAG -> Responses.get(in);
      case LoanEnd.TAG ->
          new LoanEnd(
              Encodings.getKey(in),
              Wire.getNumber(in),
              in.readLong(),
              in.readBoolean(),
              in.readBoolean() ? Encodings.getRow(in) : null);
      case Settled.TAG -> new Settled(Encodings.getKey(in), Encodings.getRequestId(in));
      default -> null;
    };
  }

  /**
   * A call to the member that is believed to own a key.
   *
   * @param call names it in its response
   * @param sequence counts the sender's calls to this address, so that a repeated one is noticed
   * @param confirmed the directory has just named the receiver, which should take the key if it
   *     does not know that it has it
   * @param wantsKey whether the sender could serve the key
   * @param load the calls a second that the sender serves for others
   * @param budgetMillis how long the call may wait before it starts, and its code before it ends
   * @param after the call of an earlier write, which must run before this one; 0 if there is none
   * @param startByMillis the receiver's steady clock at which a write must have started, however
   *     long it was on its way. A sender that does not know that clock gives 0, and learns it.
   * @param retry whether an earlier try may have hung the member that ran its code. For a
   *     reservation, whether its code will run aside for that or another reason
   * @param alsoAfter as {@code after}, for a transaction whose keys have different earlier writes
   */
  record Forward(
      long call,
      long sequence,
      long fromMember,
      long toMember,
      Key key,
      boolean confirmed,
      boolean wantsKey,
      int load,
      int budgetMillis,
      Ask ask,
      long after,
      long startByMillis,
      boolean retry,
      List<Long> alsoAfter)
      implements PeerMessage {
    public static final long ANY_TIME = Long.MAX_VALUE;

    static final int TAG = 23;

    /** The form that ends with the ask, which is all that most calls need. */
    static final int SHORT_TAG = 16;

    /** The form with the last field. */
    static final int LONG_TAG = 236;

    /** Makes one that follows one write at most. */
    public Forward(
        long call,
        long sequence,
        long fromMember,
        long toMember,
        Key key,
        boolean confirmed,
        boolean wantsKey,
        int load,
        int budgetMillis,
        Ask ask,
        long after,
        long startByMillis,
        boolean retry) {
      this(
          call,
          sequence,
          fromMember,
          toMember,
          key,
          confirmed,
          wantsKey,
          load,
          budgetMillis,
          ask,
          after,
          startByMillis,
          retry,
          List.of());
    }

    @Override
    @SuppressWarnings("ReferenceEquality") // Saves a copy; equal asks would be right too.
    public Forward at(Level level) {
      Ask readable = level.has(Level.V0_13) ? ask : ask.older();
      return readable == ask
          ? this
          : new Forward(
              call,
              sequence,
              fromMember,
              toMember,
              key,
              confirmed,
              wantsKey,
              load,
              budgetMillis,
              readable,
              after,
              startByMillis,
              retry,
              alsoAfter);
    }

    static Forward get(Buffer in, int tag) {
      boolean whole = tag != SHORT_TAG;
      return new Forward(
          in.readLong(),
          Wire.getNumber(in),
          Wire.getNumber(in),
          Wire.getNumber(in),
          Encodings.getKey(in),
          in.readBoolean(),
          in.readBoolean(),
          (int) Wire.getNumber(in),
          (int) Wire.getNumber(in),
          Ask.get(in),
          whole ? Wire.getNumber(in) : 0,
          whole ? Wire.getNumber(in) : ANY_TIME,
          whole && in.readBoolean(),
          tag == LONG_TAG ? Wire.getList(in, Wire::getNumber) : List.of());
    }

    @Override
    public int tag() {
      if (!alsoAfter.isEmpty()) {
        return LONG_TAG;
      }
      return after == 0 && startByMillis == ANY_TIME && !retry ? SHORT_TAG : TAG;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(call);
      Wire.putNumber(out, sequence);
      Wire.putNumber(out, fromMember);
      Wire.putNumber(out, toMember);
      Encodings.putKey(out, key);
      out.writeBoolean(confirmed).writeBoolean(wantsKey);
      Wire.putNumber(out, load);
      Wire.putNumber(out, budgetMillis);
      ask.put(out);
      if (tag() != SHORT_TAG) {
        Wire.putNumber(out, after);
        Wire.putNumber(out, startByMillis);
        out.writeBoolean(retry);
      }
      if (!alsoAfter.isEmpty()) {
        Wire.putList(out, alsoAfter, Wire::putNumber);
      }
    }
  }

  /**
   * The answer to a {@link Forward}.
   *
   * @param clockMillis the sender's steady clock; 0 in an answer to itself
   * @param queuedMillis the call's {@link QueueTime} at the sender and at the store
   * @param waitedMillis how long it waited at the sender, for its keys, before it ran
   * @param spent where its time at the sender went
   */
  record Response(
      long call, Result result, long clockMillis, int queuedMillis, int waitedMillis, Spent spent)
      implements PeerMessage {
    static final int TAG = 24;
    static final int QUEUED_TAG = 47;

    public Response(long call, Result result, long clockMillis) {
      this(call, result, clockMillis, 0, 0, Spent.NONE);
    }

    public long waitedNanos() {
      return waitedMillis * Timing.MILLISECOND_NANOS;
    }

    public long queuedNanos() {
      return queuedMillis * Timing.MILLISECOND_NANOS;
    }

    @Override
    public int tag() {
      return queuedMillis > 0 || waitedMillis > 0 || !spent.isNone() ? QUEUED_TAG : TAG;
    }

    @Override
    public void write(Buffer out) {
      result.put(out.writeLong(call));
      Wire.putNumber(out, clockMillis);
      if (tag() == QUEUED_TAG) {
        Wire.putNumber(out, queuedMillis);
        Wire.putNumber(out, waitedMillis);
        Spent.put(out, spent);
      }
    }
  }

  /**
   * The answers to writes that ran one after another and shared a commit. The later ones are all
   * {@link Result.Done}, and have the first one's times.
   */
  record Responses(Response first, byte[] later) implements PeerMessage {
    static final int TAG = 411;

    /**
     * Adds one of the later answers.
     *
     * @param step by how much its call's number is above that of the answer before
     * @param valueBytes see {@link Spent#valueBytes}
     */
    public static void putLater(
        Buffer out, long step, Receipt.Outcome outcome, Value result, int valueBytes) {
      Wire.putNumber(out, step);
      Value.put(out.writeByte(outcome.ordinal()), result);
      Wire.putNumber(out, valueBytes);
    }

    private static Responses get(Buffer in) {
      int tag = in.readUnsignedByte();
      if (tag != Response.TAG && tag != Response.QUEUED_TAG) {
        throw new MalformedException("answers that begin with message " + tag);
      }
      Response first = (Response) Objects.requireNonNull(read(tag, in));
      byte[] later = Wire.getBytes(in);
      // Bad bytes must end their connection here, and not the engine's turn later.
      for (Buffer checked = new Buffer(later); checked.isReadable(); Wire.getNumber(checked)) {
        Wire.getNumber(checked);
        Encodings.getOutcome(checked);
        checked.skipBytes(checked.readBoolean() ? Wire.getCount(checked) : 0);
      }
      return new Responses(first, later);
    }

    public List<Response> all() {
      List<Response> all = new ArrayList<>();
      all.add(first);
      long call = first.call;
      for (Buffer in = new Buffer(later); in.isReadable(); ) {
        call += Wire.getNumber(in);
        all.add(
            new Response(
                call,
                new Result.Done(Encodings.getOutcome(in), Value.get(in), null),
                first.clockMillis,
                first.queuedMillis,
                first.waitedMillis,
                first.spent.forValueOf((int) Wire.getNumber(in))));
      }
      return all;
    }

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(Buffer out) {
      Messages.put(out, first);
      Wire.putBytes(out, later);
    }
  }

  /**
   * The sender has stopped serving this epoch, and the receiver may acquire the key in its place.
   *
   * @param recentCalls the key's recent calls from non-owners, so that it does not bounce back
   */
  @Tag(18)
  record Offer(Key key, long epoch, int recentCalls) implements PeerMessage {}

  /**
   * Gives a borrowed key back.
   *
   * @param inDoubt a commit was sent and may have landed, so the lender must fence the key
   * @param committed the key's new row, or null if it was not written
   */
  record LoanEnd(Key key, long epoch, long loan, boolean inDoubt, @Nullable Row committed)
      implements PeerMessage {
    static final int TAG = 19;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
      out.writeLong(loan).writeBoolean(inDoubt).writeBoolean(committed != null);
      if (committed != null) {
        Encodings.putRow(out, committed);
      }
    }
  }

  /**
   * Tells a lender that its key would be better off with the borrower.
   *
   * @param calls how many more of the loan's transactions came from others than from the lender
   */
  @Tag(151)
  record UsedTogether(Key key, long member, int calls) implements PeerMessage {}

  /**
   * Asks for a key that transactions use together with one of the host's.
   *
   * @param uses how many have done so since the last invitation; 0 if the host of a market wants
   *     the key after a single one
   * @param company how busy the keys are that it would join
   * @param lead the host's key, which the receiver may invite in turn; null in such an answer
   */
  @Tag(237)
  record Invitation(Key key, Member host, int uses, int company, @Nullable Key lead)
      implements PeerMessage {}

  /** The sender takes the free keys of this table that transactions use, so callers need not. */
  @Tag(430)
  record MarketIsHere(String table, Member host) implements PeerMessage {}

  /** Tells a borrower that other calls are waiting for the key, so that it ends the loan soon. */
  @Tag(152)
  record WantedBack(Key key, @Fixed long loan) implements PeerMessage {}

  /**
   * Tells a lender that a transaction's code is still at work on large values, and needs longer.
   *
   * @param hangs whether the code may never return, and so must keep no write waiting
   */
  @Tag(30)
  record ExtendLoan(Key key, @Fixed long loan, boolean hangs) implements PeerMessage {}

  /** Tells an owner that the lambda for which it has reserved a key is still running. */
  @Tag(40)
  record KeepReserved(Key key, long member) implements PeerMessage {}

  /**
   * Ends a member's turn in a reservation, if it has no last result that could say so.
   *
   * @param request the call that asked for the reservation
   */
  @Tag(400)
  record TurnOver(Key key, @Fixed long request) implements PeerMessage {}

  /**
   * Asks a caller to look a key up, for a member that gets no answer from the directory. That may
   * have granted it the key even so.
   */
  @Tag(34)
  record WhoIsListed(Key key) implements PeerMessage {}

  /**
   * Answers {@link WhoIsListed}.
   *
   * @param owner the member that the directory names; 0 if it names none
   * @param sender the member that has asked it, and would take the key
   */
  @Tag(35)
  record Listed(Key key, long owner, long epoch, long sender) implements PeerMessage {}

  /** The caller has its answer and no other copy of the request exists, so its receipt can go. */
  record Settled(Key key, RequestId id) implements PeerMessage {
    static final int TAG = 20;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Encodings.putRequestId(out, id);
    }
  }

  /** Asks whether the receiver's engine runs, to tell a slow answer from a dead member. */
  @Tag(21)
  record Ping() implements PeerMessage {}

  /** Names the member that takes calls at the sender's address; 0 if none does. */
  @Tag(22)
  record Pong(long member) implements PeerMessage {}
}
