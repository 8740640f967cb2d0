package dev.leasehold.internal.peer;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** What members say to each other. A member also sends these to itself, without encoding them. */
public sealed interface PeerMessage extends Message {
  Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case Forward.TAG ->
                new Forward(
                    in.readLong(),
                    Wire.getNumber(in),
                    Wire.getNumber(in),
                    Wire.getNumber(in),
                    Encodings.getKey(in),
                    in.readBoolean(),
                    in.readBoolean(),
                    (int) Wire.getNumber(in),
                    (int) Wire.getNumber(in),
                    Ask.get(in));
            case Response.TAG -> new Response(in.readLong(), Result.get(in));
            case Offer.TAG ->
                new Offer(Encodings.getKey(in), Wire.getNumber(in), (int) Wire.getNumber(in));
            case LoanEnd.TAG ->
                new LoanEnd(
                    Encodings.getKey(in),
                    Wire.getNumber(in),
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean() ? Encodings.getRow(in) : null);
            case Settled.TAG -> new Settled(Encodings.getKey(in), Encodings.getRequestId(in));
            case Ping.TAG -> new Ping();
            case Pong.TAG -> new Pong(Wire.getNumber(in));
            default -> null;
          };

  /**
   * A call to the member that is believed to own a key.
   *
   * @param call names it in its response
   * @param sequence counts the sender's calls to this address, so that a repeated one is noticed
   * @param confirmed the directory has just named the receiver, which should take the key if it
   *     does not know that it has it
   * @param wantsKey whether the sender could serve the key
   * @param load the calls a second that the sender serves for others
   * @param budgetMillis how long the call may wait before it starts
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
      Ask ask)
      implements PeerMessage {
    static final int TAG = 16;

    @Override
    public Message at(Level level) {
      return level.has(Level.V0_4)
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
              ask.plain());
    }

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {
      out.writeLong(call);
      Wire.putNumber(out, sequence);
      Wire.putNumber(out, fromMember);
      Wire.putNumber(out, toMember);
      Encodings.putKey(out, key);
      out.writeBoolean(confirmed).writeBoolean(wantsKey);
      Wire.putNumber(out, load);
      Wire.putNumber(out, budgetMillis);
      ask.put(out);
    }
  }

  /** The answer to a {@link Forward}. */
  record Response(long call, Result result) implements PeerMessage {
    static final int TAG = 17;

    @Override
    public Message at(Level level) {
      return level.has(Level.V0_4) ? this : new Response(call, result.plain());
    }

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {
      result.put(out.writeLong(call));
    }
  }

  /**
   * The sender has stopped serving this epoch, and the receiver may acquire the key in its place.
   *
   * @param recentCalls the key's recent calls from non-owners, so that it does not bounce back
   */
  record Offer(Key key, long epoch, int recentCalls) implements PeerMessage {
    static final int TAG = 18;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
      Wire.putNumber(out, recentCalls);
    }
  }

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
    public void write(ByteBuf out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
      out.writeLong(loan).writeBoolean(inDoubt).writeBoolean(committed != null);
      if (committed != null) {
        Encodings.putRow(out, committed);
      }
    }
  }

  /** The caller has its answer and no other copy of the request exists, so its receipt can go. */
  record Settled(Key key, RequestId id) implements PeerMessage {
    static final int TAG = 20;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {
      Encodings.putKey(out, key);
      Encodings.putRequestId(out, id);
    }
  }

  /** Asks whether the receiver's engine runs, to tell a slow answer from a dead member. */
  record Ping() implements PeerMessage {
    static final int TAG = 21;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {}
  }

  /** Names the member that takes calls at the sender's address; 0 if none does. */
  record Pong(long member) implements PeerMessage {
    static final int TAG = 22;

    @Override
    public int tag() {
      return TAG;
    }

    @Override
    public void write(ByteBuf out) {
      Wire.putNumber(out, member);
    }
  }
}
