package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a member's requests to one replica of the directory: at once while its round trips are
 * quick, and otherwise together, with gaps between. A whole fleet's small requests meet at a few
 * machines, whose network links fill with packets long before their bytes or cores run out. No
 * server can report that queue, and it costs elections and leases. See
 * journal/speed/thousand-members.md.
 */
final class Convoy {
  private static final long SLOW_NANOS = 80 * Timing.MILLISECOND_NANOS;
  private static final long FIRST_GAP_NANOS = 10 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_GAP_NANOS = 320 * Timing.MILLISECOND_NANOS;

  /** A gap that shrank faster would have the fleet fill the link several times a second. */
  private static final long SHRINKING_NANOS = 2 * Timing.SECOND_NANOS;

  private static final long LONGEST_TIMING_NANOS = Timing.SECOND_NANOS;

  private final Rpc rpc;
  private final Address replica;
  private final List<Request> held = new ArrayList<>();

  /** The one request whose round trip is being timed, and the held one that will be next. */
  private @Nullable Request timed;

  private @Nullable Request toTime;
  private long timedNanos;
  private long sentNanos = Long.MIN_VALUE / 2;
  private long gapNanos;
  private long judgedNanos;

  Convoy(Rpc rpc, Address replica) {
    this.rpc = rpc;
    this.replica = replica;
  }

  /** Sends a request now or with the next ones. The wait of a parked one says nothing. */
  void send(Request request, boolean parked) {
    held.add(request);
    if (!parked) {
      toTime = request;
    }
    if (held.size() == 1) {
      sendWhenDue();
    }
  }

  /** Hears an answer from the replica, even one that has come too late for its call. */
  void answered(long call) {
    if (timed != null && timed.call() == call) {
      endTiming(rpc.now());
      sendWhenDue();
    }
  }

  /** Drops what is held, since it is reported as lost with the connection. */
  void abandon() {
    held.clear();
  }

  private void endTiming(long nowNanos) {
    long tookNanos = nowNanos - timedNanos;
    if (tookNanos >= SLOW_NANOS) {
      long longestNanos = Math.min(2 * tookNanos, LONGEST_GAP_NANOS);
      gapNanos = Math.min(Math.max(2 * gapNanos, FIRST_GAP_NANOS), longestNanos);
    } else {
      double kept = 1 - (double) (nowNanos - judgedNanos) / SHRINKING_NANOS;
      gapNanos = gapNanos * kept < Timing.MILLISECOND_NANOS ? 0 : (long) (gapNanos * kept);
    }
    judgedNanos = nowNanos;
    timed = null;
  }

  private void sendWhenDue() {
    if (held.isEmpty()) {
      return;
    }
    long nowNanos = rpc.now();
    long owedNanos = timed == null ? 0 : nowNanos - timedNanos;
    long dueNanos = sentNanos + (owedNanos >= SLOW_NANOS ? LONGEST_GAP_NANOS : gapNanos);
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
    if (owedNanos >= LONGEST_TIMING_NANOS) {
      endTiming(nowNanos);
    }
    if (timed == null) {
      timed = toTime;
      timedNanos = nowNanos;
    }
    toTime = null;
    sentNanos = nowNanos;
    held.forEach(request -> rpc.env.send(replica, request));
    held.clear();
  }
}
