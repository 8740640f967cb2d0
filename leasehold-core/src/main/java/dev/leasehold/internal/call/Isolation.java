package dev.leasehold.internal.call;

import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Knows whether this member is cut off from the others. One silent peer says nothing of whose fault
 * that is. So it takes several that still have their leases, and more than are being heard.
 */
public final class Isolation extends Timer implements FleetList.Asker {
  private static final int FEWEST_SILENT = 2;

  private final Context context;
  private final Peers peers;
  private final FleetList fleet;

  /** The silent members that have no lease any more. */
  private final Set<Member> departed = new HashSet<>();

  /** Those that were silent at the last look, and have been pinged since. */
  private Set<Member> pinged = Set.of();

  /** Those of them that were so at the look before, too. */
  private List<Member> suspects = List.of();

  Isolation(Context context, Peers peers, FleetList fleet) {
    this.context = context;
    this.peers = peers;
    this.fleet = fleet;
    context.counters.set(Counter.UNREACHED_MEMBERS, 0);
  }

  public boolean isCutOff() {
    return context.counters.get(Counter.UNREACHED_MEMBERS) > 0;
  }

  /** Hears that a call waits for a silent member. */
  void suspect() {
    context.timers.setBy(this, context.now() + Tuning.RESEND_NANOS);
  }

  @Override
  protected void due(long nowNanos) {
    Set<Member> silent = peers.silentMembers();
    departed.retainAll(silent);
    silent.removeAll(departed);
    if (!outnumberTheHeard(silent.size())) {
      silent.clear();
      context.counters.set(Counter.UNREACHED_MEMBERS, 0);
    }
    suspects = silent.stream().filter(pinged::contains).toList();
    pinged = silent;
    for (Member member : silent) {
      peers.markSilent(peers.at(member.address()), member.id(), nowNanos);
      suspect();
    }
    if (!suspects.isEmpty()) {
      fleet.list(this);
    }
  }

  @Override
  public void listed(List<Member> members) {
    Set<Member> living = new HashSet<>(members);
    suspects.stream().filter(member -> !living.contains(member)).forEach(departed::add);
    long unreached = suspects.stream().filter(living::contains).count();
    context.counters.set(Counter.UNREACHED_MEMBERS, outnumberTheHeard(unreached) ? unreached : 0);
  }

  private boolean outnumberTheHeard(long silent) {
    return silent >= FEWEST_SILENT
        && silent > peers.countHeardSince(context.now() - Tuning.RESEND_NANOS);
  }
}
