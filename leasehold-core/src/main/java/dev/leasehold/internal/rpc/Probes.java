package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Asks a group's replicas who leads, each no faster than it answers. At a fixed rate, a fleet's
 * probes would take all the CPU of the servers whose slowness had caused them.
 */
final class Probes {
  private static final long NEVER = Long.MAX_VALUE;
  private static final long PROMPT_NANOS = 20 * Timing.MILLISECOND_NANOS;

  private static final class Pace {
    final RoundTrip roundTrip = new RoundTrip();

    /** When the oldest probe that has no answer was sent. */
    long owedSinceNanos = NEVER;

    long nextNanos = Long.MIN_VALUE;
  }

  private final Rpc rpc;
  private final Env env;
  private final GroupId group;

  /** A probe's id is this plus the time in milliseconds, so its answer shows how long it took. */
  private final long baseId;

  private final long longestGapNanos;
  private final Map<Address, Pace> paces = new HashMap<>();

  /** The gap between probes that may have been lost doubles up to {@code longestGapNanos}. */
  Probes(Rpc rpc, GroupId group, long longestGapNanos) {
    this.rpc = rpc;
    this.env = rpc.env;
    this.group = group;
    this.baseId = rpc.nextId() / 2;
    this.longestGapNanos = longestGapNanos;
  }

  boolean isAnsweredBy(Answer answer, long nowNanos) {
    return answer.call() >= baseId && answer.call() <= idAt(nowNanos);
  }

  /** Returns when the probe that has this answer was sent, to the millisecond. */
  long sentNanos(Answer answer) {
    return (answer.call() - baseId) * Timing.MILLISECOND_NANOS;
  }

  private long idAt(long nanos) {
    return baseId + nanos / Timing.MILLISECOND_NANOS;
  }

  /** Asks a replica at once, since there is news of it. */
  void send(Address replica, long nowNanos) {
    Pace pace = paces.computeIfAbsent(replica, unused -> new Pace());
    pace.owedSinceNanos = Math.min(pace.owedSinceNanos, nowNanos);
    // One that was prompt until it fell silent is down or cut off, and probes cost it nothing.
    boolean mayBeStarved = pace.roundTrip.patienceNanos() + env.queuedNanos() > PROMPT_NANOS;
    long longestNanos = Math.max(mayBeStarved ? longestGapNanos : 0, longestFleetGapNanos());
    long gapNanos = Math.min(nowNanos - pace.owedSinceNanos, longestNanos);
    pace.nextNanos = nowNanos + Math.max(gapNanos, patienceNanos(pace));
    env.send(replica, new Probe(idAt(nowNanos), group));
  }

  /**
   * A replica that was only stalled finds all of a fleet's probes waiting. A member calls many
   * groups on each machine, but has only one lease, which runs out if its group is found late.
   */
  private long longestFleetGapNanos() {
    return (rpc.yields() ? 4 : 2) * rpc.fleetGapNanos();
  }

  /** Asks those whose turn has come, and returns whether there were any. */
  boolean sendDue(List<Address> replicas, long nowNanos) {
    boolean any = false;
    for (Address replica : replicas) {
      if (nowNanos >= nextNanos(replica)) {
        send(replica, nowNanos);
        any = true;
      }
    }
    return any;
  }

  /** Returns when the first of these may be asked again. */
  long nextNanos(List<Address> replicas) {
    long nanos = NEVER;
    for (Address replica : replicas) {
      nanos = Math.min(nanos, nextNanos(replica));
    }
    return nanos;
  }

  private long nextNanos(Address replica) {
    Pace pace = paces.get(replica);
    return pace == null ? Long.MIN_VALUE : pace.nextNanos;
  }

  /** Hears a replica's answer, and returns how much patience its answers call for. */
  long answered(Address replica, Answer answer, long nowNanos) {
    Pace pace = paces.get(replica);
    if (pace == null) {
      return 0;
    }
    pace.roundTrip.took((idAt(nowNanos) - answer.call()) * Timing.MILLISECOND_NANOS, nowNanos);
    pace.owedSinceNanos = NEVER;
    pace.nextNanos = nowNanos + patienceNanos(pace);
    return patienceNanos(pace);
  }

  /**
   * Leases run out if their group is found late. And a member's sightings go with its probes, to
   * coordinators that listen for only a second after a restart.
   */
  private long patienceNanos(Pace pace) {
    long nanos = pace.roundTrip.patienceNanos();
    return group.equals(GroupId.LEASES) ? Math.min(nanos, longestGapNanos) : nanos;
  }

  /** Hears that the probes which are out have been lost, and that another process may come. */
  void disconnected(Address replica) {
    paces.remove(replica);
  }
}
