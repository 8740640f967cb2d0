package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.rpc.RpcRequests;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** What the replicas of one group send each other. */
final class RaftMessages {
  private static final int CALL = 112;
  private static final int RESULT = 113;
  private static final int POLL = 114;
  private static final int REPORT = 115;
  private static final int REPORT_OF_TWO_LISTS = 138;

  /** JRaft's messages. A position in this list is part of the wire format. */
  private static final List<com.google.protobuf.Message> BODIES =
      List.of(
          RpcRequests.AppendEntriesRequest.getDefaultInstance(),
          RpcRequests.AppendEntriesResponse.getDefaultInstance(),
          RpcRequests.RequestVoteRequest.getDefaultInstance(),
          RpcRequests.RequestVoteResponse.getDefaultInstance(),
          RpcRequests.InstallSnapshotRequest.getDefaultInstance(),
          RpcRequests.InstallSnapshotResponse.getDefaultInstance(),
          RpcRequests.GetFileRequest.getDefaultInstance(),
          RpcRequests.GetFileResponse.getDefaultInstance(),
          RpcRequests.TimeoutNowRequest.getDefaultInstance(),
          RpcRequests.TimeoutNowResponse.getDefaultInstance(),
          RpcRequests.ErrorResponse.getDefaultInstance());

  private static final List<Class<?>> BODY_CLASSES =
      BODIES.stream().<Class<?>>map(Object::getClass).toList();

  static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case CALL -> new RaftCall(in.readLong(), getBody(in));
            case RESULT -> new Result(in.readLong(), in.readBoolean(), getBody(in));
            case POLL -> new Poll(in.readLong());
            case REPORT, REPORT_OF_TWO_LISTS ->
                new Report(
                    in.readLong(),
                    in.readBoolean(),
                    in.readBoolean(),
                    in.readLong(),
                    in.readLong(),
                    Wire.getList(in, Address::get),
                    tag == REPORT ? List.of() : getOutgoing(in));
            default -> DelayMessages.READER.read(tag, in);
          };

  private RaftMessages() {}

  record RaftCall(long id, com.google.protobuf.Message body) implements Message {
    /** JRaft reuses the buffer of an append's entries once the call has ended, so it is copied. */
    static RaftCall of(long id, com.google.protobuf.Message body) {
      if (body instanceof RpcRequests.AppendEntriesRequest append && append.hasData()) {
        ByteString copy = ByteString.copyFrom(append.getData().asReadOnlyByteBuffer());
        return new RaftCall(id, append.toBuilder().setData(copy).build());
      }
      return new RaftCall(id, body);
    }

    @Override
    public int tag() {
      return CALL;
    }

    @Override
    public boolean mayBeOvertaken() {
      return false;
    }

    @Override
    public void write(Buffer out) {
      putBody(out.writeLong(id), body);
    }
  }

  /** The answer to a call, and whether a vote in it counts in full; see {@link RestartRule}. */
  record Result(long id, boolean inFull, com.google.protobuf.Message body) implements Message {
    @Override
    public int tag() {
      return RESULT;
    }

    @Override
    public void write(Buffer out) {
      putBody(out.writeLong(id).writeBoolean(inFull), body);
    }
  }

  /** Asks for a {@link Report}. The nonce is new at each start, so that no older report counts. */
  record Poll(long nonce) implements Message {
    @Override
    public int tag() {
      return POLL;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(nonce);
    }
  }

  /** Answers a {@link Poll}. {@code outgoing} is the old list while the replicas change. */
  record Report(
      long nonce,
      boolean caughtUp,
      boolean leading,
      long term,
      long lastIndex,
      List<Address> replicas,
      List<Address> outgoing)
      implements Message {
    Report(
        long nonce,
        boolean caughtUp,
        boolean leading,
        long term,
        long lastIndex,
        List<Address> replicas) {
      this(nonce, caughtUp, leading, term, lastIndex, replicas, List.of());
    }

    /** A replica that is being refilled reports so too, since its copy proves nothing yet. */
    boolean isBlank() {
      return !caughtUp && term == 0 && lastIndex == 0;
    }

    boolean isAheadOf(Report other) {
      return term != other.term ? term > other.term : lastIndex > other.lastIndex;
    }

    @Override
    public int tag() {
      return outgoing.isEmpty() ? REPORT : REPORT_OF_TWO_LISTS;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(nonce).writeBoolean(caughtUp).writeBoolean(leading);
      Wire.putList(out.writeLong(term).writeLong(lastIndex), replicas, Address::put);
      if (!outgoing.isEmpty()) {
        Wire.putList(out, outgoing, Address::put);
      }
    }
  }

  private static List<Address> getOutgoing(Buffer in) {
    List<Address> outgoing = Wire.getList(in, Address::get);
    if (outgoing.isEmpty()) {
      throw new MalformedException("a report whose second list is empty");
    }
    return outgoing;
  }

  private static void putBody(Buffer out, com.google.protobuf.Message body) {
    int size = body.getSerializedSize();
    Wire.putNumber(out.writeByte(BODY_CLASSES.indexOf(body.getClass())), size);
    int at = out.extend(size);
    try {
      CodedOutputStream target = CodedOutputStream.newInstance(out.array(), at, size);
      body.writeTo(target);
      target.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static com.google.protobuf.Message getBody(Buffer in) {
    int kind = in.readUnsignedByte();
    if (kind >= BODIES.size()) {
      throw new MalformedException("a Raft message of kind " + kind);
    }
    try {
      return BODIES
          .get(kind)
          .getParserForType()
          .parseFrom(in.readSlice(Wire.getCount(in)).nioBuffer());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a Raft message: " + e.getMessage());
    }
  }
}
