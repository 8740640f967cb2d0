package dev.leasehold.lab.fault;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Random;
import java.util.Set;

/** The faults that a run can have. docs/internals/lab.md describes each. */
public enum Fault {
  KILL_OWNER(Target.MEMBERS),
  PAUSE_OWNER(Target.MEMBERS),
  ROLLING_RESTART(Target.MEMBERS),
  PARTITION_OWNER(Target.MEMBERS),
  PARTIAL_PARTITION(Target.MEMBERS),
  ONE_WAY_PARTITION(Target.MEMBERS),
  SLOW_OWNER(Target.MEMBERS),
  KILL_LEADER(Target.GROUP),
  SLOW_LEADER(Target.GROUP),
  PAUSE_LEADER(Target.GROUP),
  PARTITION_LEADER(Target.GROUP),
  KILL_FOLLOWER(Target.GROUP),
  PAUSE_FOLLOWER(Target.GROUP),
  PARTITION_FOLLOWER(Target.GROUP),
  STOP_REPLICA(Target.GROUP),
  WIPE_REPLICA(Target.GROUP),
  ROLLBACK_REPLICA(Target.GROUP),
  CRASH_GROUP(Target.GROUP),
  DROP_PACKETS(Target.GROUP),
  HIDE_SHARD(Target.DISKS),
  KILL_GATEWAY(Target.GATEWAYS),
  PAUSE_GATEWAY(Target.GATEWAYS),
  PARTITION_GATEWAY(Target.GATEWAYS),
  STORE_OUTAGE(Target.SERVERS),
  COORDINATOR_OUTAGE(Target.SERVERS),
  KILL_ALL(Target.EVERYTHING),
  OVERLOAD(Target.EVERYTHING),
  LONG_OVERLOAD(Target.OTHER),
  LOAD_STEPS(Target.OTHER),
  SLOW_STORE(Target.ALONE),
  RESHARD(Target.SHAPE),
  KILL_ZONE_SERVERS(Target.ZONE),
  KILL_ZONE(Target.ZONE),
  PAUSE_ZONE(Target.ZONE),
  PARTITION_ZONE(Target.ZONE),
  CUT_ZONE_LINK(Target.ZONE),
  KILL_HOST(Target.OTHER),
  UPGRADE(Target.OTHER),
  MIXED(Target.OTHER);

  /** What a fault is aimed at, which tells what may go on beside it. */
  enum Target {
    MEMBERS,
    GROUP,
    GATEWAYS,
    SERVERS,
    DISKS,
    SHAPE,
    ZONE,
    EVERYTHING,
    /** Nothing else goes on, not even a change of shape, since its effect is judged. */
    ALONE,
    OTHER
  }

  final Target target;

  Fault(Target target) {
    this.target = target;
  }

  /**
   * Returns those that {@code mixed} draws. None needs privileges, or harms most of a group's
   * disks.
   */
  public static Set<Fault> mixed() {
    Set<Fault> faults =
        EnumSet.complementOf(
            EnumSet.of(DROP_PACKETS, HIDE_SHARD, RESHARD, SLOW_OWNER, SLOW_LEADER));
    faults.removeIf(fault -> fault.target == Target.OTHER || fault.target == Target.ZONE);
    return faults;
  }

  /** Returns how long one of many faults lasts: a moment, about one lease, or well past it. */
  public static long lengthMillis(Random random) {
    return switch (random.nextInt(3)) {
      case 0 -> random.nextLong(50, 1000);
      case 1 -> random.nextLong(2300, 3500);
      default -> random.nextLong(3500, 8000);
    };
  }

  /** Whether it works when the members are on several hosts and the servers are not the lab's. */
  public boolean worksOnSeveralHosts() {
    return this == KILL_OWNER
        || this == PAUSE_OWNER
        || this == ROLLING_RESTART
        || this == KILL_HOST
        || this == KILL_ZONE
        || this == PAUSE_ZONE
        || this == KILL_ALL;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
