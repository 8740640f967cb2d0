package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a member's requests to one replica of a shard or of the directory: at once while they meet
 * no queue, and otherwise together, with gaps between. A whole fleet's small requests meet at a few
 * machines, which fill with packets long before their bytes or their work run out. No server can
 * report a queue in its network link, so the member measures it, as the part of a round trip that
 * the answer does not explain. See journal/speed/convoys.md.
 */
final class Convoy {
  private static final long HARMLESS_QUEUE_NANOS = 15 * Timing.MILLISECOND_NANOS;
  private static final int GAP_PER_QUEUE = 3;

  /** The quickest round trip counts as the distance, unless it is so slow that it met a queue. */
  private static final long FARTHEST_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** A gap that shrank faster would have the fleet fill the link several times a second. */
  private static final long SHRINKING_NANOS = 2 * Timing.SECOND_NANOS;

  /** A silence that lasts longer counts as a queue, of which no answer has told yet. */
  private static final long HARMLESS_SILENCE_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** Requests that follow each other this closely are of one turn, and share its packet. */
  private static final long TURN_NANOS = Timing.MILLISECOND_NANOS / 4;

  /**
   * So many requests to a shard fill a packet. They leave at once, or a bulk of calls would get
   * only one window through in each gap.
   */
  private static final int FULL_LOAD = 16;

  private static final long NEVER = Long.MAX_VALUE;

  private final Rpc rpc;
  private final Address replica;
  private final List<Held> held = new ArrayList<>();
  private final RoundTrip unexplained = new RoundTrip();
  private long distanceNanos = FARTHEST_NANOS;
  private long sentNanos = Long.MIN_VALUE / 2;

  /** When the first request left that the replica has been silent since. */
  private long owedSinceNanos = NEVER;

  private long gapNanos;
  private long judgedNanos;

  private record Held(WaitingCall call, Request request) {}

  Convoy(Rpc rpc, Address replica) {
    this.rpc = rpc;
    this.replica = replica;
  }

  /** Sends a copy of a call now, or with the next ones. */
  void send(WaitingCall call, Request request, long nowNanos) {
    if (held.isEmpty() && nowNanos - sentNanos < TURN_NANOS) {
      leave(call, request, nowNanos);
    } else if (held.isEmpty() && nowNanos >= dueNanos(nowNanos)) {
      sentNanos = nowNanos;
      leave(call, request, nowNanos);
    } else {
      held.add(new Held(call, request));
      if (held.size() == 1) {
        sendWhenDue();
      } else if (held.size() == FULL_LOAD && request.group().isShard()) {
        sendHeld(nowNanos);
      }
    }
  }

  /** Hears any answer from the replica, even one that has come too late for its call. */
  void heard() {
    owedSinceNanos = NEVER;
    if (!held.isEmpty() && rpc.now() >= dueNanos(rpc.now())) {
      sendWhenDue();
    }
  }

  /** Hears the reply to a call that was sent once, and that the replica has not parked. */
  void time(WaitingCall call, Reply reply, long nowNanos) {
    Request request = call.request;
    if (request.group().isShard()
        && reply.spent().isNone()
        && !(request.body() instanceof Perishable)) {
      // A shard does not time the requests that may wait on purpose.
      return;
    }
    long workedNanos =
        Math.max(0, reply.spent().nanos() - reply.queuedMillis() * Timing.MILLISECOND_NANOS);
    long nanos = Math.max(0, nowNanos - call.leftNanos - workedNanos - rpc.env.queuedNanos());
    distanceNanos = Math.min(distanceNanos, nanos);
    unexplained.took(nanos, nowNanos);
    long queueNanos = unexplained.nanos() - distanceNanos - HARMLESS_QUEUE_NANOS;
    double kept = Math.max(0, 1 - (double) (nowNanos - judgedNanos) / SHRINKING_NANOS);
    gapNanos =
        Math.min(
            rpc.fleetGapNanos(), Math.max(GAP_PER_QUEUE * queueNanos, (long) (gapNanos * kept)));
    judgedNanos = nowNanos;
  }

  /** Drops what is held, since it is reported as lost with the connection. */
  void abandon() {
    held.clear();
  }

  long gapNanos() {
    return gapNanos;
  }

  private long dueNanos(long nowNanos) {
    long silentNanos = nowNanos - Math.min(nowNanos, owedSinceNanos) - HARMLESS_SILENCE_NANOS;
    long nanos = silentNanos > gapNanos ? Math.min(silentNanos, rpc.fleetGapNanos()) : gapNanos;
    return sentNanos + (nanos < Timing.MILLISECOND_NANOS ? 0 : nanos);
  }

  private void sendWhenDue() {
    if (held.isEmpty()) {
      return;
    }
    long nowNanos = rpc.now();
    long dueNanos = dueNanos(nowNanos);
    if (nowNanos < dueNanos) {
      long lastSentNanos = sentNanos;
      rpc.after(
          dueNanos - nowNanos,
          () -> {
            if (sentNanos == lastSentNanos) {
              sendWhenDue();
            }
          });
      return;
    }
    sendHeld(nowNanos);
  }

  private void sendHeld(long nowNanos) {
    sentNanos = nowNanos;
    held.forEach(each -> leave(each.call, each.request, nowNanos));
    held.clear();
  }

  private void leave(WaitingCall call, Request request, long nowNanos) {
    call.leftNanos = nowNanos;
    if (call.kind != WaitingCall.Kind.PARKED) {
      owedSinceNanos = Math.min(owedSinceNanos, nowNanos);
    }
    rpc.env.send(replica, request);
  }
}
