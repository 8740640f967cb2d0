package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.Known;
import dev.leasehold.internal.lease.LeaseMessages.Renewal;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.lease.Living;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.coordinator.LeaseTable.Holder;
import dev.leasehold.server.fence.Generation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells members, for one term of the lease group's leader, who has a lease. That one has ended is
 * sent to all at once, since calls wait for it. All else travels with renewals.
 */
final class RosterNotices {
  /** Leases that end within this time of the last notice, for each member, share the next. */
  private static final long GAP_NANOS_PER_MEMBER = 100_000;

  private final Env env;
  private final LeaseTable table;
  private final Map<Long, Heard> heard = new HashMap<>();
  private @Nullable Living living;
  private long noticedVersion;
  private long nextNoticeNanos;

  /** Where a member's last request came from, and when. */
  private record Heard(Address keeper, long nanos) {}

  RosterNotices(Env env, LeaseTable table) {
    this.env = env;
    this.table = table;
    noticedVersion = table.rosterVersion();
  }

  /** Hears that a member is being admitted or renewed. */
  void heard(Holder holder, Address keeper) {
    heard.put(holder.member.id(), new Heard(keeper, env.clock().nanos()));
  }

  /** Sends a member what it lacks, if anything. */
  void tell(Holder holder, Address keeper, Known known) {
    List<Renewal> renewals = new ArrayList<>(0);
    for (long member : known.silent()) {
      Heard last = heard.get(member);
      if (last != null) {
        long ageNanos = env.clock().nanos() - last.nanos;
        renewals.add(new Renewal(member, ageNanos / Timing.MILLISECOND_NANOS + 1));
      }
    }
    long since = known.listedBelow();
    if (known.version() < table.rosterVersion()
        || since < table.nextMember()
        || !renewals.isEmpty()) {
      List<Member> newcomers = table.holdersFrom(since).stream().map(each -> each.member).toList();
      env.send(keeper, new RosterNews(holder.nonce, living(), since, newcomers, renewals));
    }
  }

  private Living living() {
    if (living == null
        || living.version() != table.rosterVersion()
        || living.nextMember() != table.nextMember()) {
      Generation generation = new Generation(Generation.ofMember(table.nextMember()));
      living =
          Living.of(
              table.rosterVersion(),
              generation.firstEpoch(),
              generation.lastEpoch(),
              table.nextMember(),
              table.roster().live());
    }
    return living;
  }

  /** Returns when it wants another turn. */
  long endTurn(long nowNanos) {
    if (noticedVersion == table.rosterVersion()) {
      return Long.MAX_VALUE;
    } else if (nowNanos < nextNoticeNanos) {
      return nextNoticeNanos;
    }
    noticedVersion = table.rosterVersion();
    nextNoticeNanos = nowNanos + GAP_NANOS_PER_MEMBER * table.holders().size();
    heard.keySet().removeIf(living()::hasEnded);
    for (Holder holder : table.holders()) {
      Heard last = heard.get(holder.member.id());
      if (last != null) {
        env.send(
            last.keeper,
            new RosterNews(holder.nonce, living(), table.nextMember(), List.of(), List.of()));
      }
    }
    return Long.MAX_VALUE;
  }
}
