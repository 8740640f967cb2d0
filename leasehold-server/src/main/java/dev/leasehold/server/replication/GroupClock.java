package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.CoordinatorMessages;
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
 * A group's time of day: the median of its replicas' clocks, so that no one of them decides it. A
 * reading is kept, so a replica that has died still has its vote.
 */
public final class GroupClock {
  private static final int TIME_TAG = new TimeIs(0).tag();

  /** Reads what replicas tell each other of the time. */
  public static final Message.Reader READER =
      (tag, in) -> tag == TIME_TAG ? CoordinatorMessages.READER.read(tag, in) : null;

  /** Another's time is old when it arrives, so a replica this little ahead is not outvoted. */
  private static final long DELAY_MILLIS = 1000;

  private final Clock clock;

  /** How far each other replica's wall clock was ahead of this machine's monotonic one. */
  private final Map<Address, Long> aheadMillis = new HashMap<>();

  /** The time, or two of which either may be right. */
  public record Reading(long earliestMillis, long latestMillis) {
    Reading(long millis) {
      this(millis, millis);
    }

    public boolean isAgreed() {
      return earliestMillis == latestMillis;
    }
  }

  public GroupClock(Clock clock) {
    this.clock = clock;
  }

  /** Sends this replica's time to the others. */
  public static void showOwnTime(Env env, List<Address> replicas) {
    TimeIs own = new TimeIs(env.clock().wallMillis());
    replicas.stream()
        .filter(replica -> !replica.equals(env.self()))
        .forEach(other -> env.send(other, own));
  }

  public void heard(Address replica, TimeIs time) {
    aheadMillis.put(replica, time.millis() - monotonicMillis());
  }

  /** Returns what {@link #read} does, as members are told it. */
  public @Nullable Message time(List<Address> replicas) {
    Reading time = read(replicas);
    if (time == null) {
      return null;
    }
    return time.isAgreed()
        ? new TimeIs(time.earliestMillis)
        : new TimeBetween(time.earliestMillis, time.latestMillis);
  }

  /**
   * Returns the time by these replicas, or null if there are others and none has been heard. It
   * takes two to outvote this one. If only one was heard and differs, either may be right.
   */
  public @Nullable Reading read(List<Address> replicas) {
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
      return replicas.size() > 1 ? null : new Reading(millis);
    } else if (others.size() == 1) {
      long other = others.get(0);
      return Math.abs(millis - other) <= DELAY_MILLIS
          ? new Reading(millis)
          : new Reading(Math.min(millis, other), Math.max(millis, other));
    }
    int lower = others.size() / 2 - 1;
    millis = Math.min(millis, others.get(others.size() - 1 - lower) + DELAY_MILLIS);
    return new Reading(Math.max(millis, others.get(lower) - 1));
  }

  private long monotonicMillis() {
    return clock.nanos() / Timing.MILLISECOND_NANOS;
  }
}
