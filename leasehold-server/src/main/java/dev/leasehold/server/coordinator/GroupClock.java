package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.TimeBetween;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The time of day that the lease group's leader tells its members: the median of the replicas'
 * clocks. No one clock of a group decides it, since a member may run on the same machine. Every
 * replica keeps the others' readings, so that a new leader still has the vote of a dead one.
 */
final class GroupClock {
  /** Another's time is old when it arrives, so a replica this little ahead is not outvoted. */
  private static final long DELAY_MILLIS = 1000;

  private final Clock clock;

  /** How far each other replica's wall clock was ahead of this machine's monotonic one. */
  private final Map<Address, Long> aheadMillis = new HashMap<>();

  GroupClock(Clock clock) {
    this.clock = clock;
  }

  /** Sends this replica's time to the others. */
  static void showOwnTime(Env env, List<Address> replicas) {
    TimeIs own = new TimeIs(env.clock().wallMillis());
    replicas.stream()
        .filter(replica -> !replica.equals(env.self()))
        .forEach(other -> env.send(other, own));
  }

  void heard(Address replica, TimeIs time) {
    aheadMillis.put(replica, time.millis() - monotonicMillis());
  }

  /**
   * Returns the time by these replicas, or null if there are others and none has been heard. It
   * takes two to outvote this one. If only one was heard and differs, either may be right.
   */
  @Nullable Message time(List<Address> replicas) {
    long nowMillis = monotonicMillis();
    List<Long> others =
        replicas.stream()
            .map(aheadMillis::get)
            .filter(Objects::nonNull)
            .map(ahead -> nowMillis + ahead)
            .sorted()
            .toList();
    long millis = clock.wallMillis();
    if (others.isEmpty()) {
      return replicas.size() > 1 ? null : new TimeIs(millis);
    } else if (others.size() == 1) {
      long other = others.get(0);
      return Math.abs(millis - other) <= DELAY_MILLIS
          ? new TimeIs(millis)
          : new TimeBetween(Math.min(millis, other), Math.max(millis, other));
    }
    int lower = others.size() / 2 - 1;
    millis = Math.min(millis, others.get(others.size() - 1 - lower) + DELAY_MILLIS);
    return new TimeIs(Math.max(millis, others.get(lower) - 1));
  }

  private long monotonicMillis() {
    return clock.nanos() / Timing.MILLISECOND_NANOS;
  }
}
