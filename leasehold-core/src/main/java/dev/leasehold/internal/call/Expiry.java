package dev.leasehold.internal.call;

import dev.leasehold.internal.lease.ExpiryMessages.OfferToSweep;
import dev.leasehold.internal.lease.ExpiryMessages.SweepTurn;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps asking the coordinator about each table that this process gives a time to live: whether it
 * is this member's turn to {@linkplain Sweeper sweep}. A process with no such table never asks.
 */
public final class Expiry {

  private final Router router;
  private final Context context;
  private final Map<String, Asking> tables = new HashMap<>();
  private @Nullable Supplier<ReplicaGroup> dial;
  private @Nullable ReplicaGroup coordinators;

  Expiry(Router router) {
    this.router = router;
    context = router.context;
  }

  public void joined(Rpc rpc, Layout layout) {
    dial = () -> rpc.group(GroupId.LEASES, layout.coordinators());

    for (String table : router.host.keys.expiringTables()) {
      askAbout(table, spreadNanos());
    }
  }

  /** Starts to ask about a table, if it is new. */
  public void askAbout(String table) {
    askAbout(table, 0);
  }

  private void askAbout(String table, long afterNanos) {
    if (dial != null && !tables.containsKey(table)) {
      coordinators = coordinators != null ? coordinators : dial.get();
      Asking asking = new Asking(coordinators, table);
      tables.put(table, asking);
      if (afterNanos == 0) {
        asking.due(context.now());
      } else {
        context.timers.set(asking, context.now() + afterNanos);
      }
    }
  }

  /** Returns the least time between two rounds of one table, so that many make no more work. */
  long spreadNanos() {
    return tables.size() * Tuning.SWEEP_SPACING_NANOS;
  }

  private final class Asking extends Timer {
    private final ReplicaGroup group;
    private final OfferToSweep question;
    private final Sweeper sweeper;

    Asking(ReplicaGroup group, String table) {
      this.group = group;
      question = new OfferToSweep(table);
      sweeper = new Sweeper(router, table);
    }

    @Override
    protected void due(long nowNanos) {
      if (sweeper.standsAside(nowNanos)) {
        context.timers.set(this, nowNanos + Tuning.SWEEP_NANOS);
      } else {
        group.call(question, this::heard);
      }
    }

    private void heard(Message answer) {
      if (context.isAbandoned()) {
        return;
      }
      SweepTurn turn = (SweepTurn) answer;
      sweeper.heard(turn);
      long pauseNanos = turn.sweeps() ? Tuning.SWEEP_NANOS : Tuning.SWEEP_OFFER_NANOS;
      pauseNanos = sweeper.isInPass() ? pauseNanos : Math.max(pauseNanos, spreadNanos());
      context.timers.set(this, context.now() + pauseNanos);
    }
  }
}
