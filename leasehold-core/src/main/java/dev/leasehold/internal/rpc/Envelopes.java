package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;

/** Reads the messages that carry calls. */
public final class Envelopes {
  private static final int LAST_TAG = 15;

  private Envelopes() {}

  /** Returns a reader of the envelopes, and of {@code families} inside an envelope or bare. */
  public static Message.Reader reader(Message.Reader families) {
    Message.Reader bodies = families.or(MapMessages.READER).or(ServerMessages.READER);
    // An envelope inside an envelope would let a small frame overflow the stack.
    Message.Reader inner = (tag, in) -> tag <= LAST_TAG ? null : bodies.read(tag, in);
    return (tag, in) ->
        switch (tag) {
          case Request.TAG -> new Request(in.readLong(), Messages.get(in, inner));
          case Request.NAMED_TAG ->
              new Request(in.readLong(), getName(in), Messages.get(in, inner));
          case Reply.TAG -> new Reply(in.readLong(), Messages.get(in, inner));
          case Request.MARKED_TAG ->
              new Request(in.readLong(), getName(in), Messages.get(in, inner), LogMark.get(in));
          case Reply.MARKED_TAG ->
              new Reply(in.readLong(), Messages.get(in, inner), LogMark.get(in));
          case Reply.TIMED_TAG ->
              Messages.inForm(
                  tag,
                  new Reply(
                      in.readLong(),
                      Messages.get(in, inner),
                      in.readBoolean() ? LogMark.get(in) : null,
                      QueueTime.received(Wire.getNumber(in)),
                      Spent.get(in)));
          case NotLeader.TAG ->
              new NotLeader(in.readLong(), in.readBoolean() ? Address.get(in) : null);
          case Busy.TAG -> new Busy(in.readLong());
          case Probe.TAG -> new Probe(in.readLong());
          case Probe.NAMED_TAG -> new Probe(in.readLong(), getName(in));
          case Leading.TAG -> new Leading(in.readLong());
          default -> bodies.read(tag, in);
        };
  }

  static void putName(Buffer out, GroupId group) {
    if (group.isNamed()) {
      Wire.putNumber(out, group.code());
    }
  }

  private static GroupId getName(Buffer in) {
    long code = Wire.getNumber(in);
    if (code <= 0 || code > Integer.MAX_VALUE) {
      throw new MalformedException("a call to the group " + code);
    }
    return new GroupId((int) code);
  }
}
