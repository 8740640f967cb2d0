package dev.leasehold.internal.due;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.TimerQuery;
import org.jspecify.annotations.Nullable;

/**
 * Reports how overdue the cluster's earliest timer is, in a member that runs none. If only such
 * members live, no runner is left to report it. It changes no timer, so they all run as soon as a
 * member has their command.
 */
final class OverdueGauge extends Timer {
  private static final long GAP_NANOS = 5 * Timing.SECOND_NANOS;

  private final Context context;
  private @Nullable Call reading;
  private long lateMillis;

  OverdueGauge(Context context) {
    this.context = context;
  }

  void setOn(boolean on) {
    if (on && !isSet()) {
      context.timers.set(this, context.now() + GAP_NANOS);
    } else if (!on && isSet()) {
      context.timers.cancel(this);
      if (reading != null) {
        reading.cancel();
        reading = null;
      }
      context.counters.set(Counters.Counter.TIMERS_LATE_MILLIS, 0);
    }
  }

  @Override
  protected void due(long nowNanos) {
    context.timers.set(this, nowNanos + GAP_NANOS);
    if (reading == null) {
      lateMillis = 0;
      read(false, null);
    }
  }

  private void read(boolean failing, byte @Nullable [] after) {
    long nowMillis = context.env.clock().expiryMillis();
    TimerQuery.Due first = new TimerQuery.Due(failing, 0, RangeMap.SPACE, nowMillis, after, 1);
    reading = context.store().readTimers(first, page -> heard(first, page));
  }

  private void heard(TimerQuery.Due query, TimerQuery.Page page) {
    if (context.isAbandoned()) {
      return;
    }
    reading = null;
    if (!page.timers().isEmpty()) {
      lateMillis = Math.max(lateMillis, query.untilMillis() - page.timers().get(0).dueMillis());
    }
    if (page.timers().isEmpty() && page.next() != null) {
      read(query.failing(), page.next());
    } else if (!query.failing()) {
      read(true, null);
    } else {
      context.counters.set(Counters.Counter.TIMERS_LATE_MILLIS, lateMillis);
    }
  }
}
