package dev.leasehold.internal.call;

import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import java.util.List;
import java.util.Objects;

/** This member's turn in a reservation: the key's newest state as it goes from lambda to lambda. */
final class ReservedTurn {
  final Member owner;
  private final ReserveCall request;
  private final List<Result.NextInLine> line;
  private long name;
  private Value value;
  private boolean isOver;

  ReservedTurn(ReserveCall request, Result.Reserved reserved) {
    this.request = request;
    owner = Objects.requireNonNull(request.callee());
    line = reserved.line();
    name = reserved.lastWrite();
    value = reserved.value();
  }

  boolean isLast() {
    return line.isEmpty();
  }

  long name() {
    return name;
  }

  Value value() {
    return value;
  }

  /** Notes the state that a result leaves, which has just been sent. */
  void sent(WriteCall write, Value left, boolean isLast) {
    name = write.number();
    value = left;
    if (isLast) {
      passOn();
    }
  }

  /** Frees the key, unless the last result has done so. */
  void end() {
    if (!isOver) {
      request.router.context.send(
          owner.address(), new PeerMessage.TurnOver(request.key, request.lastNumber()));
      passOn();
    }
  }

  /** Answers the next member in the owner's place. */
  private void passOn() {
    isOver = true;
    if (line.isEmpty()) {
      return;
    }
    Context context = request.router.context;
    long nowNanos = context.now();
    // The next member needs a time that the owner's clock has reached, for its results' deadlines.
    Peer peer = request.peer();
    long clockMillis =
        peer == null ? context.steadyClock.millis(nowNanos) : peer.clockBy(owner.id(), nowNanos);
    Result reserved = new Result.Reserved(name, value, line.subList(1, line.size()));
    Result.NextInLine next = line.get(0);
    context.send(
        next.member().address(), new PeerMessage.Response(next.call(), reserved, clockMillis));
  }
}
