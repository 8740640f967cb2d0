package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayDeque;

/**
 * The time for which a leader has been able to renew leases. It never runs faster than the real
 * clock, so a lease that has run out on it has certainly run out. It stands still while the leader
 * is stalled or waits for its quorum, since members cannot be blamed for that time.
 */
final class ListeningClock {
  /** The clock must be read this often, or it takes the gap for a stall. */
  static final long TICK_NANOS = 100 * Timing.MILLISECOND_NANOS;

  private static final long LONGEST_STEP_NANOS = 3 * TICK_NANOS;
  private static final long QUORUM_PATIENCE_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private final Clock clock;
  private final ArrayDeque<Long> quorumAskedNanos = new ArrayDeque<>();
  private long readNanos;
  private long listenedNanos;

  ListeningClock(Clock clock) {
    this.clock = clock;
    this.readNanos = clock.nanos();
  }

  long nanos() {
    long now = clock.nanos();
    Long asked = quorumAskedNanos.peek();
    long until = asked == null ? now : Math.min(now, asked + QUORUM_PATIENCE_NANOS);
    listenedNanos += Math.max(0, Math.min(until - readNanos, LONGEST_STEP_NANOS));
    readNanos = now;
    return listenedNanos;
  }

  /** Notes that the leader waits for its quorum, and returns what to run when the wait is over. */
  Runnable awaitQuorum(Runnable then) {
    Long asked = clock.nanos();
    quorumAskedNanos.add(asked);
    return () -> {
      nanos();
      quorumAskedNanos.remove(asked);
      then.run();
    };
  }
}
