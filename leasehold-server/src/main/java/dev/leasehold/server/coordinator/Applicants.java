package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.MarkMessages.SwapMark;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Running;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The processes that have been members, hold no lease here, and keep asking this leader for one. A
 * rebuilt coordinator gives none until it has fenced every shard, so its table says nothing of who
 * runs.
 */
final class Applicants {
  private final Clock clock;
  private final long sinceNanos;

  /** When each was last heard, the earliest first. */
  private final Map<Address, Long> heardNanos = new LinkedHashMap<>();

  Applicants(Clock clock) {
    this.clock = clock;
    this.sinceNanos = clock.nanos();
  }

  void heard(Address from, Message request, LeaseTable table) {
    // A process that has never joined names no cluster, and has seen no value. One that shuns this
    // address asks only who is here, by SwapMark.
    if ((request instanceof Renew renew && table.find(renew.identity()) == null)
        || (request instanceof Join join && !join.clusterId().isEmpty())
        || request instanceof SwapMark) {
      heardNanos.remove(from);
      heardNanos.put(from, clock.nanos());
      forgetSilent();
    }
  }

  /** Returns them together with the holders of leases. */
  Running and(LeaseTable table) {
    forgetSilent();
    Stream<Address> holders = table.holders().stream().map(each -> each.member.address());
    return new Running(
        Stream.concat(holders, heardNanos.keySet().stream()).toList(),
        clock.nanos() - sinceNanos >= Timing.REBUILD_GAP_NANOS);
  }

  private void forgetSilent() {
    Iterator<Long> times = heardNanos.values().iterator();
    while (times.hasNext() && clock.nanos() - times.next() >= Timing.REBUILD_GAP_NANOS) {
      times.remove();
    }
  }
}
