package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A call that has been neither answered nor cancelled, and its place in a {@link CallList}. */
final class WaitingCall implements Call {
  enum Kind {
    LEADER,
    ANY,
    PARKED
  }

  final ReplicaGroup group;
  final Kind kind;
  final Request request;
  final Consumer<Message> reply;

  /** The replica that should have the request now, or null if none does. */
  @Nullable Address sentTo;

  /** The mark that the last copy showed. */
  @Nullable LogMark shown;

  long firstSentNanos = Long.MAX_VALUE;
  long sentNanos;
  long resendNanos;
  int tries;

  /** When its {@link Convoy} let the last copy go. */
  long leftNanos;

  /** When the leader first had no room for it, and how long it has waited for that reason. */
  long heldNanos = Long.MAX_VALUE;

  long queuedNanos;

  @Nullable CallList list;
  @Nullable WaitingCall older;
  @Nullable WaitingCall newer;

  WaitingCall(ReplicaGroup group, Kind kind, Request request, Consumer<Message> reply) {
    this.group = group;
    this.kind = kind;
    this.request = request;
    this.reply = reply;
  }

  /** Whether an answer from this replica shows how long a round trip to it takes. */
  boolean isTimedBy(Address replica) {
    return kind != Kind.PARKED && sentNanos == firstSentNanos && replica.equals(sentTo);
  }

  @Override
  public void cancel() {
    group.cancel(this);
  }
}
