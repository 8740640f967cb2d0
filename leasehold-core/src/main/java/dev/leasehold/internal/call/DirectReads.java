package dev.leasehold.internal.call;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads of the store that take no key: one at a time for each key, within a budget. A call shares
 * only a read that was sent after it began, since an earlier one could miss a write that its caller
 * has seen.
 */
final class DirectReads {
  /** One read of the store, the calls that it answers, and those that need the next. */
  private final class Flight extends Timer implements Consumer<Store.Reading> {
    final Key key;
    final long sentNanos;
    final long bytes;
    final ByteBudget budget;
    final ShardOutage shard;
    final List<ReadCall> calls;
    List<ReadCall> next = List.of();
    @Nullable Call call;

    /** A write that needs the same row. */
    @Nullable Consumer<Store.Reading> writer;

    Flight(List<ReadCall> calls) {
      this.calls = calls;
      key = calls.get(0).key;
      bytes = weight(calls.get(0));
      budget = budgetFor(calls.get(0));
      shard = flow.outageOf(key);
      sentNanos = context.now();
    }

    @Override
    public void accept(Store.Reading reading) {
      if (context.isAbandoned()) {
        return;
      }
      end(this);
      Value value = Value.of(reading.row().value());
      long nowNanos = context.now();
      long queuedNanos = context.storeQueuedNanos();
      long gapNanos = context.store() instanceof ShardedStore sharded ? sharded.gapNanos(key) : 0;
      shard.answeredRead(queuedNanos + gapNanos, nowNanos);
      context.reach.heard(context.shards.of(key));
      if (Budgets.isLarge(value.size())) {
        largeCameNanos = nowNanos;
      }
      host.coldKeys.read(key, reading);
      if (writer == null) {
        host.ownership.unowned.saw(key, reading);
      }
      Spent spent = context.storeSpent(Phase.CALLER);
      boolean awaited = false;
      for (ReadCall each : calls) {
        awaited |= !each.hasEnded();
        each.queuedNanos = queuedNanos;
        each.explainStoresRead(spent, nowNanos);
        each.stored(value, nowNanos + Timing.surelyAfter(reading.waitNanos()), nowNanos);
      }
      if (!awaited) {
        flow.cameLate(value);
      }
      if (writer != null) {
        writer.accept(reading);
      }
    }

    /**
     * None is cancelled as soon as its callers leave, since the store would answer all the same.
     */
    @Override
    protected void due(long nowNanos) {
      context.troubles.storeIsLate(key, sentNanos, nowNanos);
      calls.removeIf(each -> each.hasEnded());
      boolean mayBeNext =
          largeCameNanos >= nowNanos - Tuning.RESEND_NANOS
              && nowNanos - sentNanos < Tuning.ABANDON_NANOS;
      if (calls.isEmpty() && writer == null && !mayBeNext) {
        Objects.requireNonNull(call).cancel();
        end(this);
      } else {
        if (!next.isEmpty()) {
          next.removeIf(each -> each.hasEnded());
        }
        context.timers.set(this, TimerWheel.looselyAfter(nowNanos + Tuning.RESEND_NANOS));
      }
    }
  }

  private final Context context;
  private final FlowControl flow;
  private final Budgets budgets;
  private final Host host;
  private final Map<Key, Flight> flights = new HashMap<>();

  /** While large values keep coming, any shard's answer may be behind them on the link. */
  private long largeCameNanos = Long.MIN_VALUE;

  DirectReads(Context context, FlowControl flow, Host host) {
    this.host = host;
    this.flow = flow;
    this.context = context;
    budgets = new Budgets(context);
    host.ownership.unowned.rows.share(this::join);
  }

  private @Nullable Call join(Key key, Consumer<Store.Reading> writer) {
    Flight flight = flights.get(key);
    if (flight == null || flight.writer != null) {
      return null;
    }
    flight.writer = writer;
    return () -> flight.writer = writer.equals(flight.writer) ? null : flight.writer;
  }

  /** Whether most of the reads that are out are probably of a dead owner's keys. */
  boolean areOfOrphans(long nowNanos) {
    return host.ownership.unowned.areOrphans(flights.size(), nowNanos);
  }

  /** Arranges for {@link ReadCall#stored}, or returns false if there is no room now. */
  boolean read(ReadCall call) {
    Flight flight = flights.get(call.key);
    if (flight == null) {
      if (!context.hasStore() || !budgetFor(call).hasRoom()) {
        return false;
      }
      List<ReadCall> calls = new ArrayList<>(1);
      calls.add(call);
      send(calls);
    } else if (flight.sentNanos > call.startNanos) {
      flight.calls.add(call);
    } else {
      if (flight.next.isEmpty()) {
        flight.next = new ArrayList<>(2);
      }
      flight.next.add(call);
    }
    return true;
  }

  private void send(List<ReadCall> calls) {
    Flight flight = new Flight(calls);
    flights.put(flight.key, flight);
    flight.budget.take(flight.bytes);
    context.timers.set(flight, TimerWheel.looselyAfter(flight.sentNanos + Tuning.RESEND_NANOS));
    flight.shard.needed(flight.key, flight.sentNanos);
    context.count(Counters.Counter.DIRECT_READS);
    flight.call = context.store().read(flight.key, flight);
  }

  private void end(Flight flight) {
    flights.remove(flight.key);
    flight.budget.giveBack(flight.bytes);
    context.timers.cancel(flight);
    if (!flight.next.isEmpty()) {
      flight.next.removeIf(each -> each.hasEnded());
      if (!flight.next.isEmpty()) {
        send(flight.next);
      }
    }
  }

  private ByteBudget budgetFor(ReadCall call) {
    return budgets.of(context.shards.of(call.key), weight(call));
  }

  private static long weight(ReadCall call) {
    return Math.max(MemberSettings.BYTES_PER_CALL / 2, call.bytes());
  }
}
