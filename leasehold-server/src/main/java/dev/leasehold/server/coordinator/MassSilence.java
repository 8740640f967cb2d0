package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Timing;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides for how long no lease is ended while most members are silent at once. That is more likely
 * a queue before the coordinator, which it cannot see, than their death. And to end their leases
 * would have them take all of their keys again, through that same queue.
 *
 * <p>So the leader waits while it hears nobody, or while the silent keep coming back. A lease that
 * ends later is always safe. The wait is bounded by the fleet's size, since a small one causes no
 * long queue, and soon has its keys back.
 */
final class MassSilence {
  private static final long NANOS_PER_MEMBER = 15 * Timing.MILLISECOND_NANOS;

  /** A smaller fleet's wait would be over before its leases are. */
  private static final int LEAST_MEMBERS = 80;

  /** Every member that is heard at all is heard in this time. */
  private static final long LOOK_NANOS = 600 * Timing.MILLISECOND_NANOS;

  /** Fewer than one in this many between two looks are stragglers, and no queue that drains. */
  private static final int LEAST_RETURNING = 20;

  private final Set<Long> awaited = new HashSet<>();
  private boolean mostWereSilent;
  private long untilNanos = Long.MIN_VALUE;

  /** When to count who has returned. That time begins only once somebody is heard. */
  private long lookNanos = Long.MAX_VALUE;

  private int returned;

  /** Hears a member's renewal. */
  void heard(long member, long nowNanos) {
    lookNanos = Math.min(lookNanos, nowNanos + LOOK_NANOS);
    returned += !awaited.isEmpty() && awaited.remove(member) ? 1 : 0;
  }

  /** Takes the members that are overdue now, of so many, and returns whether to wait for them. */
  boolean excuses(List<Long> silent, int members, long nowNanos) {
    boolean mostAreSilent = members >= LEAST_MEMBERS && 2 * silent.size() > members;
    if (mostAreSilent && !mostWereSilent && nowNanos >= untilNanos) {
      untilNanos = nowNanos + members * NANOS_PER_MEMBER;
      countAnew();
    } else if (nowNanos >= lookNanos) {
      if (returned * LEAST_RETURNING <= awaited.size()) {
        untilNanos = nowNanos;
      }
      countAnew();
    }
    mostWereSilent = mostAreSilent;
    if (nowNanos >= untilNanos) {
      awaited.clear();
    } else if (mostAreSilent) {
      awaited.addAll(silent);
    }
    return nowNanos < untilNanos;
  }

  private void countAnew() {
    lookNanos = Long.MAX_VALUE;
    returned = 0;
  }
}
