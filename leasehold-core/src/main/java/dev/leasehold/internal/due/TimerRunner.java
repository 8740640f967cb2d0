package dev.leasehold.internal.due;

import static dev.leasehold.internal.lease.TimerMessages.SECTORS;

import dev.leasehold.Command;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.lease.TimerMessages;
import dev.leasehold.internal.lease.TimerMessages.OfferToRun;
import dev.leasehold.internal.lease.TimerMessages.RunSectors;
import dev.leasehold.internal.lease.Unfitness;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.timer.TimerPermit;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps offering to run timers once the cluster has any, and runs the sectors that the coordinator
 * gives this member. One that has registered nothing and set no timer, as a tool, never offers.
 */
public final class TimerRunner extends Timer {
  /** A clock that is this many times as far behind is one grade worse. */
  private static final int LAG_PER_GRADE = 8;

  private final Context context;
  private final Router router;
  private final TimerPermit permit;
  private final TimerWrites writes;
  private final Delegates delegates;
  private final OverdueGauge gauge;
  private final List<Integer> commands;
  private final List<Call> probes = new ArrayList<>();
  private final Map<DueLane.Range, DueLane> lanes = new LinkedHashMap<>();

  /** Until when it shuns each sector whose timers a shard that answers has failed to list. */
  private final long[] shunnedUntilNanos = new long[SECTORS];

  private @Nullable Call offer;
  private int held;
  private boolean hasFoundTimers;

  public TimerRunner(Context context, Router router) {
    this.context = context;
    this.router = router;
    permit = router.host.timers.permit;
    writes = new TimerWrites(context, router);
    delegates = new Delegates(context, writes);
    gauge = new OverdueGauge(context);
    commands =
        context.settings.procedures().stream()
            .filter(Command.class::isInstance)
            .map(command -> TimerMessages.digest(command.name(), command.version()))
            .toList();
    permit.onChange(this::reconsider);
  }

  /** Hears that the member has a new lease. */
  public void joined() {
    writes.joinedAs(context.self().id());
    // The coordinator asks the bundled store itself.
    boolean asks = !commands.isEmpty() || !context.shards.areBundled();
    if (!permit.isLogged() && asks && context.store().keepsTimers()) {
      probe(false, null);
      probe(true, null);
    }
    reconsider();
  }

  /** A coordinator that was rebuilt, or serves a restored store, does not know of its timers. */
  private void probe(boolean failing, byte @Nullable [] after) {
    TimerQuery first = new TimerQuery.Due(failing, 0, RangeMap.SPACE, Long.MAX_VALUE, after, 1);
    Consumer<TimerQuery.Page> heard =
        page -> {
          if (context.isAbandoned()) {
            return;
          } else if (!page.timers().isEmpty()) {
            foundTimers();
          } else if (page.next() != null) {
            probe(failing, page.next());
          }
        };
    probes.add(context.store().readTimers(first, heard));
  }

  private void foundTimers() {
    hasFoundTimers = true;
    if (!commands.isEmpty()) {
      permit.foundTimers();
    } else {
      reconsider();
    }
  }

  /** Hears that the member's lease has ended. */
  public void left() {
    probes.forEach(Call::cancel);
    probes.clear();
    if (offer != null) {
      offer.cancel();
      offer = null;
    }
    context.timers.cancel(this);
    permit.reset();
    gauge.setOn(false);
    hold(0);
  }

  /** Starts to offer, if it is time to. */
  public void reconsider() {
    boolean offers = permit.hasTimersToOffer() || (permit.isLogged() && !commands.isEmpty());
    gauge.setOn(!offers && (permit.isLogged() || hasFoundTimers) && context.store().keepsTimers());
    if (offers && context.joined() && offer == null && !isSet()) {
      context.timers.set(this, context.now());
    }
  }

  public void receive(Address from, DelegateMessage message) {
    delegates.receive(from, message, isServing());
  }

  public void disconnected(Address peer) {
    delegates.lost(peer);
  }

  private boolean isServing() {
    return router.host.member() != 0;
  }

  @Override
  protected void due(long nowNanos) {
    if (offer != null || !isServing()) {
      // By now another member has these sectors, unless the coordinator is down.
      hold(0);
      return;
    }
    List<Integer> tables = router.host.keys.usableTables().stream().map(String::hashCode).toList();
    Message question = new OfferToRun(context.self().id(), held, unfit(), commands, tables);
    offer = Objects.requireNonNull(context.locator()).askLeases(question, this::heard);
    context.timers.set(this, nowNanos + 2 * Tuning.SILENT_RUNNER_NANOS);
  }

  private void heard(Message answer) {
    offer = null;
    context.incarnation().lease().allowTimers();
    RunSectors given = (RunSectors) answer;
    hold(given.sectors());
    long pauseNanos =
        given.awaitsMore()
            ? Tuning.DUE_POLL_NANOS
            : held != 0 ? Tuning.RUNNER_OFFER_NANOS : Tuning.STANDBY_OFFER_NANOS;
    context.timers.set(this, context.now() + pauseNanos);
  }

  /** Returns this member's {@link Unfitness}, by its clock and by what it can reach. */
  private int unfit() {
    long nowNanos = context.now();
    for (DueLane lane : lanes.values()) {
      lane.remind();
      if (lane.isPassedOver()) {
        shunnedUntilNanos[lane.range.sector()] = nowNanos + Tuning.UNHEALTHY_NANOS;
      }
    }
    int least =
        router.isolation.isCutOff() || delegates.isStranded() ? Unfitness.WORST : gradeOfClock();
    int unfit = 0;
    for (DueLane.Range range : rangesOf((1 << SECTORS) - 1)) {
      boolean stopped =
          nowNanos < shunnedUntilNanos[range.sector()]
              || context.reach.isLost(context.shards.at(range.from()), nowNanos);
      unfit |= Unfitness.of(range.sector(), stopped ? Unfitness.WORST : least);
    }
    return unfit;
  }

  /** The coordinator's clock may be the wrong one, so what counts is who is furthest behind it. */
  private int gradeOfClock() {
    Clock clock = context.env.clock();
    long behindMillis = clock.historyMillis() - clock.expiryMillis();
    long allowedMillis = Tuning.DUE_POLL_NANOS / Timing.MILLISECOND_NANOS;
    int grade = 0;
    for (; behindMillis > allowedMillis && grade < Unfitness.WORST - 1; grade++) {
      allowedMillis *= LAG_PER_GRADE;
    }
    return grade;
  }

  private void hold(int sectors) {
    held = sectors;
    List<DueLane.Range> ranges = rangesOf(sectors);
    for (DueLane lane : List.copyOf(lanes.values())) {
      if (!ranges.contains(lane.range)) {
        lanes.remove(lane.range);
        lane.stop();
      }
    }
    for (DueLane.Range range : ranges) {
      lanes.computeIfAbsent(range, unused -> new DueLane(context, range, this::start));
    }
    long lateMillis = lanes.values().stream().mapToLong(DueLane::lateMillis).max().orElse(0);
    context.counters.set(Counters.Counter.TIMERS_LATE_MILLIS, lateMillis);
  }

  private void start(dev.leasehold.store.Timer timer, Runnable ended) {
    if (isServing()) {
      delegates.start(timer, ended);
    } else {
      ended.run();
    }
  }

  /** Cuts the sectors where shards meet, so that one which is down holds up no other's timers. */
  private List<DueLane.Range> rangesOf(int sectors) {
    List<DueLane.Range> ranges = new ArrayList<>();
    for (int sector = 0; sector < SECTORS; sector++) {
      long from = sector * (RangeMap.SPACE / SECTORS);
      long end = (sectors & 1 << sector) == 0 ? from : from + RangeMap.SPACE / SECTORS;
      while (from < end) {
        long to = Math.min(end, context.shards.borderAfter(from));
        ranges.add(new DueLane.Range(sector, from, to, false));
        ranges.add(new DueLane.Range(sector, from, to, true));
        from = to;
      }
    }
    return ranges;
  }
}
