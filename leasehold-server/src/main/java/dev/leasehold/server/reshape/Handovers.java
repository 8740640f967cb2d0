package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.BeginUnder;
import dev.leasehold.server.reshape.MoveMessages.Define;
import dev.leasehold.server.reshape.MoveMessages.FloorsPage;
import dev.leasehold.server.reshape.MoveMessages.Learn;
import dev.leasehold.server.reshape.MoveMessages.OfferFloors;
import dev.leasehold.server.reshape.MoveMessages.Order;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Shipment;
import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.server.reshape.MoveMessages.Strained;
import dev.leasehold.server.reshape.MoveMessages.TakesFloors;
import dev.leasehold.server.reshape.MoveMessages.Unready;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's part in moves, as their source and as their target, and its redirects. */
public final class Handovers {
  private static final int MOST_HELD = 16_384;
  private static final long MOST_HELD_BYTES = 64 << 20;

  /** A seal lasts longer only while the target has no leader. Callers then keep their requests. */
  private static final long LONGEST_HOLD_NANOS = 500 * Timing.MILLISECOND_NANOS;

  /**
   * Just after a move all are at their busiest, and another may follow that leaves more to sweep.
   */
  private static final long SWEEP_DELAY_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** A copy that nobody asks to go on with must not keep history from being dropped for ever. */
  private static final long FORGET_COPY_NANOS = 60 * Timing.SECOND_NANOS;

  private static final Logger LOG = LoggerFactory.getLogger(Handovers.class);

  private final Env env;
  private final Tier tier;
  private final Holdings holdings;
  private final Cargo cargo;
  private final Leadership leader;
  private final MapMemory memory;
  private final PeerGroups peers;
  private final OrderCheck orderCheck;
  private final Message removedGroupsAnswer;
  private Map<Asker, Runnable> held = new LinkedHashMap<>();
  private long heldSinceNanos;
  private long heldBytes;
  private @Nullable Export export;
  private @Nullable Sweep sweep;
  private long seenVersion;
  private long sweepNanos;
  private long copyingNanos;
  private boolean heardMap;

  /** The newest map that this leader has heard of. It may not be in the log yet. */
  private RangeMap newest;

  /** The version of the last map that was offered to the log as it is. */
  private long offeredVersion;

  private boolean stepInLog;

  private record Asker(Address address, long call) {}

  /**
   * Begins a leader's term.
   *
   * @param listed each group's replicas as the cluster file has them, or none
   * @param removedGroupsAnswer what a call to a group that has been removed is answered with
   */
  public Handovers(
      Env env,
      Rpc rpc,
      Tier tier,
      IntFunction<List<Address>> listed,
      Holdings holdings,
      Cargo cargo,
      Leadership leader,
      MapMemory memory,
      Message removedGroupsAnswer) {
    this.env = env;
    this.tier = tier;
    this.holdings = holdings;
    this.cargo = cargo;
    this.leader = leader;
    this.memory = memory;
    this.newest = holdings.map();
    this.copyingNanos = env.clock().nanos();
    this.peers = new PeerGroups(rpc, tier, listed);
    this.orderCheck = new OrderCheck(rpc, tier);
    this.removedGroupsAnswer = removedGroupsAnswer;
    peers.retire(holdings.map(), removedGroupsAnswer);
  }

  /** Returns the way to call another group of this tier. */
  public ReplicaGroup peer(int group) {
    return peers.get(group, newest());
  }

  /**
   * Whether the group's own map may give it keys that are elsewhere, so that it must answer for no
   * key. A blank group may be one that has lost its disks, and has only its cluster file's map.
   */
  public boolean awaitsMap() {
    return isOutdated()
        || (holdings.map().version() == 0
            && cargo.isBlank()
            && (!memory.isInformed() || (!heardMap && holdings.founding().isAmended())));
  }

  private boolean isOutdated() {
    return holdings.isOutdatedBy(newest());
  }

  private RangeMap newest() {
    learn(holdings.map());
    RangeMap remembered = memory.newest();
    if (remembered != null) {
      learn(remembered);
    }
    return newest;
  }

  /** Deals with a request for a key that is not served here: {@code retry} may handle it again. */
  public void redirect(Address from, long call, long bytes, Runnable retry) {
    if (!holdings.isSealed()) {
      env.send(from, new Reply(call, new MapIs(tier, holdings.map())));
      return;
    }
    long now = env.clock().nanos();
    heldSinceNanos = held.isEmpty() ? now : heldSinceNanos;
    heldBytes = held.isEmpty() ? 0 : heldBytes;
    if (held.size() >= MOST_HELD
        || heldBytes + bytes > MOST_HELD_BYTES
        || now - heldSinceNanos >= LONGEST_HOLD_NANOS) {
      env.send(from, new Busy(call));
    } else {
      heldBytes += bytes;
      held.put(new Asker(from, call), retry);
    }
  }

  public void serve(Address from, long call, Reshaping request) {
    if (request instanceof BeginUnder named) {
      if (memory.generation().orElse(named.generation()) == named.generation()) {
        serve(from, call, named.begin());
      } else {
        env.send(from, new Busy(call));
      }
    } else if ((request instanceof Begin begin && isUnvouched(begin.base()))
        || (request instanceof Survey early && isUnvouched(early.map()))) {
      env.send(from, new Busy(call));
    } else if (request instanceof OfferFloors) {
      env.send(
          from, new Reply(call, leader.takesFloors() ? new TakesFloors() : holdings.session()));
    } else if (request instanceof FloorsPage && !leader.takesFloors()) {
      env.send(from, new Busy(call));
    } else if (request instanceof Order order) {
      leader.propose(order, () -> env.send(from, new Reply(call, answerTo(order))));
    } else if (request instanceof Survey survey && survey.group() == holdings.group()) {
      learn(survey.map());
      // Through the log, so that a leader which has been deposed reports nothing.
      leader.propose(
          new Learn(memory.isComplete() ? newest() : survey.map()),
          () -> {
            heardMap = true;
            if (survey.move() != null && canStart(survey.move())) {
              orderCheck.ask(from, this::start);
            } else {
              orderCheck.cancel();
            }
            env.send(from, new Reply(call, report()));
          });
    }
  }

  private Message answerTo(Order order) {
    if (order instanceof Define && cargo.isBuilding()) {
      return new Unready(holdings.session());
    }
    return order instanceof Shipment && cargo.isStrained()
        ? new Strained(holdings.session())
        : holdings.session();
  }

  /** Hears the coordinator's map, and answers if the one here is newer. */
  public void heard(Address from, MapIs news) {
    if (news.tier() != tier) {
      // This server's address was once that of a group of the other tier.
      return;
    }
    RangeMap map = news.map();
    if (map.version() < holdings.map().version()) {
      env.send(from, new MapIs(tier, holdings.map()));
    } else if (map.version() == holdings.map().version()) {
      heardMap = true;
    } else if (!isUnvouched(map)) {
      learn(map);
    }
  }

  private boolean isUnvouched(RangeMap map) {
    return memory.isComplete() && map.version() > newest().version();
  }

  public void learn(RangeMap map) {
    if (map.version() > newest.version()) {
      newest = map;
    }
  }

  /** Logs the newest map, or the steps that lead to it, one at a time. */
  private void followNewest() {
    RangeMap map = newest();
    if (stepInLog || map.version() == holdings.map().version()) {
      return;
    }
    Step step;
    // The offer also shows that all that was proposed while the group still served has been
    // applied.
    if (offeredVersion < map.version() || !isOutdated()) {
      offeredVersion = map.version();
      peers.retire(map, removedGroupsAnswer);
      step = new Learn(map);
    } else {
      step = memory.mayDiscard() ? holdings.stepTowards(map, cargo) : null;
    }
    if (step != null) {
      stepInLog = true;
      leader.propose(step, () -> stepApplied(step));
    }
  }

  private void stepApplied(Step step) {
    stepInLog = false;
    if (step instanceof Learn && isOutdated()) {
      LOG.error(
          "Group {} has lost the record of a move: its map is {}, and the cluster's is {}. It serves no key until {}",
          holdings.group(),
          holdings.map(),
          newest,
          memory.mayDiscard()
              ? "it has given up those that are elsewhere"
              : "it is started on the right folders, or given trust-disk --accept-loss, which loses the writes that these lack");
    }
  }

  private boolean canStart(Move move) {
    return export == null
        && !holdings.isSealed()
        && !memory.generation().equals(OptionalInt.of(0))
        && move.from() == holdings.group()
        && move.base() == holdings.map().version();
  }

  private void start(Move move) {
    if (canStart(move)) {
      export = export(move);
    }
  }

  private Export export(Move move) {
    return new Export(
        move, env, holdings, cargo, leader, memory, peers.get(move.to(), move.next()));
  }

  private Report report() {
    return new Report(
        holdings.map(),
        orderCheck.isAsking() || export != null || holdings.isSealed(),
        holdings.map().share(holdings.group()) > 0 || cargo.owesOutcomes(),
        export == null ? 0 : export.copied());
  }

  /** Call it in each turn, before the turn's proposals are sent. Returns when it needs the next. */
  public long run(long now) {
    followNewest();
    if (seenVersion != holdings.map().version()) {
      seenVersion = holdings.map().version();
      memory.saw(holdings.map());
      peers.retire(holdings.map(), removedGroupsAnswer);
      sweepNanos = now + SWEEP_DELAY_NANOS;
    }
    if (!held.isEmpty() && !holdings.isSealed()) {
      Collection<Runnable> retries = held.values();
      held = new LinkedHashMap<>();
      retries.forEach(Runnable::run);
    }
    if (sweep != null && sweep.number != holdings.sweepDue()) {
      sweep.end();
      sweep = null;
    }
    if (export != null || holdings.trail() == null) {
      copyingNanos = now;
    } else if (now - copyingNanos >= FORGET_COPY_NANOS) {
      holdings.forgetCopy(cargo);
    }
    if (export != null && export.isCopying()) {
      // This move leaves more to sweep, and one pass through all records will do for both.
      sweepNanos = now + SWEEP_DELAY_NANOS;
    }
    if (sweep == null && holdings.sweepDue() != 0 && now >= sweepNanos) {
      sweep = new Sweep(holdings, cargo, leader, now);
    }
    long next = export == null ? Long.MAX_VALUE : export.run(now);
    next = sweep == null ? next : Math.min(next, sweep.run(now));
    if (export != null && export.hasEnded()) {
      export = null;
    }
    Seal seal = holdings.seal();
    if (export == null && seal != null && newest.version() == holdings.map().version()) {
      export = export(seal.move());
      export.resolve(seal);
    }
    return sweep == null && holdings.sweepDue() != 0 ? Math.min(next, sweepNanos) : next;
  }

  /** Ends the term. */
  public void close() {
    orderCheck.cancel();
    if (export != null) {
      export.end();
    }
    if (sweep != null) {
      sweep.end();
    }
  }
}
