package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.TimerMessages.AbleMembers;
import dev.leasehold.internal.lease.TimerMessages.OfferToRun;
import dev.leasehold.internal.lease.TimerMessages.TimersInUse;
import dev.leasehold.internal.lease.TimerMessages.WhoCanRun;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells every member that the cluster has timers, once one has said so. It then gives the sectors
 * to those that offer, and knows from their offers which of them can run a command.
 */
final class TimerRunners implements LeasePart {
  private static final int MOST_NAMED = 8;

  /** Every member that can reach a new leader has offered by then. */
  private static final long ALL_HEARD_NANOS = 2 * Tuning.STANDBY_OFFER_NANOS;

  private record Offered(Address address, OfferToRun offer, long nanos) {}

  private final Context context;
  private final Env env;
  private final LoggedFlag inUse;

  /** By their members, the one heard longest ago first. */
  private final Map<Long, Offered> offers = new LinkedHashMap<>();

  private SectorTurns turns;

  /** When this leader took over from one that may have had runners. */
  private long tookOverNanos;

  private long firstOfferNanos;

  TimerRunners(Context context, LoggedFlag inUse) {
    this.inUse = inUse;
    this.context = context;
    env = context.env();
    turns = new SectorTurns(context::isMember);
  }

  @Override
  public void startedLeading(Rpc rpc) {
    offers.clear();
    turns = new SectorTurns(context::isMember);
    tookOverNanos = env.clock().nanos() - (inUse.isSet() ? 0 : ALL_HEARD_NANOS);
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (body instanceof OfferToRun offer) {
      take(caller, offer);
      return true;
    } else if (body instanceof WhoCanRun question) {
      answer(caller, question);
      return true;
    } else if (body instanceof Renew) {
      welcome(caller.address());
    }
    return false;
  }

  @Override
  public void welcome(Address member) {
    if (inUse.isSet()) {
      env.send(member, new TimersInUse());
    }
  }

  private void take(Caller caller, OfferToRun offer) {
    if (!context.isMember(offer.member())) {
      caller.busy(env);
    } else if (!inUse.isSet()) {
      context.log().append(inUse.entry(), () -> take(caller, offer));
    } else {
      long nowNanos = env.clock().nanos();
      dropOldOffers(nowNanos);
      if (offers.isEmpty()) {
        firstOfferNanos = nowNanos;
      }
      offers.remove(offer.member());
      offers.put(offer.member(), new Offered(caller.address(), offer, nowNanos));
      int claimable = nowNanos - tookOverNanos < Tuning.SILENT_RUNNER_NANOS ? offer.held() : -1;
      caller.reply(env, turns.offer(offer.member(), claimable, offer.unfit(), nowNanos));
    }
  }

  private void dropOldOffers(long nowNanos) {
    Iterator<Offered> oldest = offers.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().nanos > ALL_HEARD_NANOS) {
      oldest.remove();
    }
  }

  private void answer(Caller caller, WhoCanRun question) {
    long nowNanos = env.clock().nanos();
    dropOldOffers(nowNanos);
    List<Address> able =
        offers.values().stream()
            .filter(each -> each.offer.commands().contains(question.command()))
            .filter(each -> each.offer.tables().contains(question.table()))
            .filter(each -> context.isMember(each.offer.member()))
            .map(Offered::address)
            .toList();
    if (able.isEmpty() && (offers.isEmpty() || nowNanos - firstOfferNanos < ALL_HEARD_NANOS)) {
      caller.busy(env);
    } else {
      // Those heard last are the likeliest to be alive, and differ from one answer to the next.
      int from = Math.max(0, able.size() - MOST_NAMED);
      caller.reply(env, new AbleMembers(able.subList(from, able.size())));
    }
  }

  @Override
  public boolean apply(byte[] entry) {
    return inUse.apply(entry);
  }

  @Override
  public Role.Snapshot snapshot() {
    return inUse.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    inUse.restore(directory);
  }
}
