package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a server reads its sockets at intervals, and not as each message comes. Waking a
 * thread costs it and the sender far more than the message does, and a node that rests between
 * turns is woken by no sender.
 *
 * <p>That pays only if several senders come in each interval. So a node that talks to few, or whose
 * callers wait for each answer before they ask again, is not slowed.
 */
final class PollBatching {

  static final long GAP_NANOS = 400_000;

  /** A busier node gathers enough sooner, and its longer turns leave less time to spare. */
  static final long SHORTEST_GAP_NANOS = 250_000;

  private static final int LEAST_SENDERS_PER_GAP = 3;
  private static final int ENOUGH_SENDERS_PER_GAP = 4;
  private static final long WINDOW_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private @Nullable Address lastSender;
  private long senders;
  private long windowNanos;
  private long turnNanos;

  /** 0 unless the node is crowded. */
  private long gapNanos;

  /** Counts a message. Those that follow each other from one sender would share a wake-up. */
  void heard(Address sender) {
    if (!sender.equals(lastSender)) {
      lastSender = sender;
      senders++;
    }
  }

  void turnBegins(long nowNanos) {
    turnNanos = nowNanos;
  }

  /** Returns how long to rest before the next turn. */
  long restNanos(long nowNanos) {
    if (nowNanos - windowNanos >= WINDOW_NANOS) {
      long apartNanos = (nowNanos - windowNanos) / Math.max(1, senders);
      gapNanos =
          LEAST_SENDERS_PER_GAP * apartNanos > GAP_NANOS
              ? 0
              : Math.max(
                  SHORTEST_GAP_NANOS, Math.min(GAP_NANOS, ENOUGH_SENDERS_PER_GAP * apartNanos));
      windowNanos = nowNanos;
      senders = 0;
    }
    return Math.max(0, turnNanos + gapNanos - nowNanos);
  }
}
