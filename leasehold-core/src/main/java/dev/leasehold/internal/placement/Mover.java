package dev.leasehold.internal.placement;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Batch;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.key.Taking;
import dev.leasehold.internal.key.Traffic;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a key is better off with another member: for its traffic, for load, or for health.
 * No key moves while either member is out of touch with the coordinator.
 */
public final class Mover {
  /** Below this many calls a second, a member's load is not worth evening out. */
  private static final int BUSY_LOAD = 1000;

  /** Above this many, a member that is slow may only be busy, as the key's next owner would be. */
  private static final int HEAVY_LOAD = 10_000;

  /** A member reports its load plus this much for each grade of its {@link Slowness}. */
  private static final int LOAD_PER_GRADE = 1 << 24;

  /** A member of this grade gives its busy keys to callers that are several times quicker. */
  private static final int SLOW_GRADE = 2;

  /** The grade of a caller that wants a key only if it is stuck. */
  private static final int RESCUE_GRADE = 100;

  private static final int TIMES_QUICKER = 3;

  /** A key is busy once it has had this many {@linkplain Traffic#recentCalls recent calls}. */
  private static final int BUSY_KEY_CALLS = 32;

  private static final int BACKLOG_JOBS = 500;
  private static final int QUEUED_LOANS = 3;
  private static final int MOST_CALLS_OF_A_LOAN = 256;
  private static final int MAX_SHED_KEYS_PER_SECOND = 200;

  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Ownership ownership;
  private final Rounds rounds;
  private final Slowness slowness;

  /** The keys that leave in the next round, and for whom. */
  private final Map<Key, Member> earned = new LinkedHashMap<>();

  /** The shards at which this member's writes have got stuck. */
  private final Map<Integer, Stuck> stuck = new HashMap<>();

  /** When the last such request was sent, and until when that counts. */
  private record Stuck(long sentNanos, long untilNanos) {
    Stuck with(Stuck other) {
      return new Stuck(
          Math.max(sentNanos, other.sentNanos), Math.max(untilNanos, other.untilNanos));
    }
  }

  private long secondNanos;

  /** Others' calls, counted as each key's traffic counts them. It may wrap. */
  private int served;

  private int servedBefore;
  private int load;
  private int shedLoad;
  private int shedKeys;
  private long unhealthyUntilNanos;
  private boolean closing;

  public Mover(Context context, OwnedKeys keys, Agenda agenda, Ownership ownership) {
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
    this.ownership = ownership;
    rounds = new Rounds(context, Tuning.ROUND_MILLIS, this::handOverEarned);
    slowness = new Slowness(context);
  }

  /** Returns the load to report with a call. */
  public int reportedLoad(Key key, boolean wantsKey, long nowNanos) {
    slowness.called();
    int grade = wantsKey && !canTake(key, nowNanos) ? RESCUE_GRADE : slowness.grade();
    return load(nowNanos) + grade * LOAD_PER_GRADE;
  }

  private static boolean wantsWorkingKey(PeerMessage.Forward forward) {
    return forward.wantsKey() && forward.load() / LOAD_PER_GRADE != RESCUE_GRADE;
  }

  /** Whether a caller is quick, or no slower than this member. */
  private boolean canServe(PeerMessage.Forward forward) {
    return forward.load() / LOAD_PER_GRADE <= Math.max(1, slowness.grade());
  }

  /**
   * Whether this member is too slow, in CPU or link, for a key that others depend on, and a caller
   * is not. They would all wait for it, and their calls would starve its own. But a busy market
   * would make its next owner as slow, and does little while its keys are on their way.
   */
  private boolean isTooSlowFor(Traffic traffic, PeerMessage.Forward forward) {
    int grade = slowness.lastingGrade();
    return grade >= SLOW_GRADE
        && forward.load() / LOAD_PER_GRADE * TIMES_QUICKER <= grade
        && load < HEAVY_LOAD
        && !traffic.hasBusyCompany()
        && isBusy(traffic);
  }

  private static boolean isBusy(Traffic traffic) {
    return traffic.shared() && traffic.recentCalls() >= BUSY_KEY_CALLS;
  }

  /**
   * Hands each key to the next member that calls for it, since this one is about to close. Returns
   * whether others have called of late.
   */
  public boolean close(long nowNanos) {
    closing = true;
    return load(nowNanos) > 0 || served != servedBefore;
  }

  /** Returns the calls a second that this member serves for others. */
  private int load(long nowNanos) {
    if (nowNanos - secondNanos >= Timing.SECOND_NANOS) {
      load = (int) ((served - servedBefore) * Timing.SECOND_NANOS / (nowNanos - secondNanos));
      servedBefore = served;
      secondNanos = nowNanos;
      shedLoad = 0;
      shedKeys = 0;
    }
    return load;
  }

  /** Whether this member could take a key now: it hears the coordinator, and the store is quick. */
  public boolean canTake(Key key, long nowNanos) {
    return isOpen(nowNanos)
        && nowNanos >= unhealthyUntilNanos
        && !context.reach.isLate(context.shards.of(key), nowNanos);
  }

  /** Whether it could serve a key at all. A slow owner is better than one that has no store. */
  public boolean canRescue(Key key, long nowNanos) {
    int shard = context.shards.of(key);
    return isOpen(nowNanos)
        && !getsStuck(shard, nowNanos)
        && context.reach.confirms(shard, nowNanos);
  }

  /** Requests that only waited out a cut say nothing once it has healed. */
  private boolean getsStuck(int shard, long nowNanos) {
    Stuck last = stuck.get(shard);
    return last != null
        && nowNanos < last.untilNanos
        && !context.reach.hasRecoveredSince(shard, last.sentNanos);
  }

  private boolean isOpen(long nowNanos) {
    return !closing && context.hearsCoordinator(nowNanos);
  }

  /** Counts another member's call, and arranges to hand it the key if it should have it. */
  public void called(Entry entry, Address from, PeerMessage.Forward forward, long nowNanos) {
    Reason reason = reasonToMove(entry, forward, nowNanos);
    if (reason == null || entry.standsIn() || !context.hearsCoordinator(nowNanos)) {
      return;
    }
    Key key = forward.key();
    Member caller = new Member(forward.fromMember(), from);
    if (forward.ask().reads() && entry.loaded() && !closing) {
      whenLoadable(key, present -> move(key, present, caller, reason));
    } else {
      move(key, entry, caller, reason);
    }
  }

  /** Sends a key to the member at which its readers gather their copies. */
  public void gather(Key key, Member gatherer) {
    whenLoadable(key, entry -> bequeath(key, entry, gatherer, Reason.TRAFFIC));
  }

  /**
   * Holds back a move that only reads have earned until the key's shard answers. Reads do not show
   * that the shard is down, and the heir could not load a key which this member can still serve.
   */
  private void whenLoadable(Key key, Consumer<Entry> move) {
    context.reach.ifAnswering(
        context.shards.of(key),
        () -> {
          Entry entry = keys.get(key);
          if (entry != null
              && entry.loaded()
              && !entry.standsIn()
              && context.hearsCoordinator(context.now())) {
            move.accept(entry);
          }
        });
  }

  private void move(Key key, Entry entry, Member caller, Reason reason) {
    // One that is earned again before its round is too busy to wait for it.
    if (reason == Reason.TRAFFIC && earned.putIfAbsent(key, caller) == null) {
      rounds.joinNext();
      return;
    }
    earned.remove(key);
    bequeath(key, entry, caller, reason);
  }

  private void bequeath(Key key, Entry entry, Member heir, Reason reason) {
    agenda.open(key, keys.table(key.table()), entry).bequeath(heir, reason);
  }

  private @Nullable Reason reasonToMove(Entry entry, PeerMessage.Forward forward, long nowNanos) {
    Traffic traffic = trafficOf(entry, nowNanos);
    slowness.called();
    if (isBusy(traffic)) {
      slowness.watch(nowNanos);
    }
    entry.addCredit(1);
    entry.takeUses();
    // A slow caller's calls come in bursts, which look like the largest share.
    boolean won =
        traffic.remote(forward.fromMember(), nowNanos)
            && (canServe(forward) || traffic.hasMajority(forward.fromMember()));
    // A rate of its own would be over another stretch than the load, and after a pause far lower.
    int rate = (int) (load(nowNanos) * traffic.closeWindow(nowNanos, ++served));
    boolean behind = isBehind(entry);
    if (behind) {
      traffic.startAgain(nowNanos);
    }
    if (!wantsWorkingKey(forward)) {
      return null;
    }
    if (closing) {
      return canServe(forward) && entry.loaded() ? Reason.LOAD : null;
    }
    return switch (context.settings.movePolicy()) {
      case ALWAYS_MOVE -> isInMarket(traffic, nowNanos) ? null : Reason.ALWAYS_MOVE;
      case NEVER_MOVE -> null;
      case ADAPTIVE -> {
        if (entry.loaded() && isTooSlowFor(traffic, forward)) {
          if (traffic.isTied(nowNanos)) {
            // Or the keys that it has met here would draw it back.
            unhealthyUntilNanos = nowNanos + Tuning.UNHEALTHY_NANOS;
          }
          yield Reason.LOAD;
        } else if (behind
            || (traffic.isTied(nowNanos) && !traffic.hasLastingMajority(forward.fromMember()))) {
          yield null;
        } else if (won) {
          yield Reason.TRAFFIC;
        }
        yield rate > 0 && canServe(forward) && sheds(rate, forward.load() % LOAD_PER_GRADE)
            ? Reason.LOAD
            : null;
      }
    };
  }

  /**
   * Whether transactions keep a key busy. Each move would send all that wait for it round again,
   * and part it from their other keys, so hardly any would end.
   */
  private static boolean isInMarket(Traffic traffic, long nowNanos) {
    return traffic.recentCalls() >= BUSY_KEY_CALLS
        && (traffic.isTied(nowNanos) || traffic.hasTransactions());
  }

  /**
   * Calls that have been held up come in long runs from one member, and a busy owner makes few of
   * its own, so they say nothing about where a key belongs. A move would also send them all again.
   */
  private static boolean isBehind(Entry entry) {
    KeyState state = entry.state();
    return !entry.loaded() || (state != null && state.queue.backlog() > BACKLOG_JOBS);
  }

  /**
   * A transaction that the owner lacks borrows the key, and members take turns at it. Once such
   * loans queue, the key goes to a member that has the procedure, where all share commits again.
   */
  public void lacksProcedure(
      Entry entry, Address from, PeerMessage.Forward forward, long nowNanos) {
    KeyState state = entry.state();
    if (wantsWorkingKey(forward)
        && state != null
        && state.queue.borrowers() >= QUEUED_LOANS
        && context.settings.movePolicy() != MovePolicy.NEVER_MOVE) {
      state.bequeath(new Member(forward.fromMember(), from), Reason.NO_PROCEDURE);
    } else if (forward.ask() instanceof Ask.Run run && run.keys().size() > 1) {
      // One thread's transactions queue at their caller, and loans are not counted as traffic.
      called(entry, from, forward, nowNanos);
    }
  }

  /**
   * Counts the transactions that shared a loan as their runner's calls. Once both keys have one
   * owner, a loan costs no round trip.
   */
  public void usedTogether(Address from, PeerMessage.UsedTogether used, long nowNanos) {
    Entry entry = keys.get(used.key());
    if (entry == null
        || !entry.loaded()
        || context.settings.movePolicy() == MovePolicy.NEVER_MOVE) {
      return;
    }
    Traffic traffic = trafficOf(entry, nowNanos);
    entry.takeUses();
    boolean won = false;
    for (int calls = Math.min(used.calls(), MOST_CALLS_OF_A_LOAN); calls > 0; calls--) {
      won |= traffic.remote(used.member(), nowNanos);
    }
    if (won && context.hearsCoordinator(nowNanos)) {
      bequeath(used.key(), entry, new Member(used.member(), from), Reason.TRAFFIC);
    }
  }

  static Traffic trafficOf(Entry entry, long nowNanos) {
    if (entry.traffic == null) {
      entry.traffic = new Traffic(0, nowNanos);
    }
    return entry.traffic;
  }

  /** A key is shed only if the caller would still be the less busy, so it does not come back. */
  private boolean sheds(int rate, int callerLoad) {
    long remaining = (long) load - shedLoad - rate;
    boolean sheds =
        load > BUSY_LOAD
            && shedKeys < MAX_SHED_KEYS_PER_SECOND
            && shedLoad < load / 4
            && remaining > callerLoad + Math.max(callerLoad / 2, rate / 4);
    if (sheds) {
      shedLoad += rate;
      shedKeys++;
    }
    return sheds;
  }

  private void handOverEarned() {
    earned.forEach(
        (key, heir) -> {
          Entry entry = keys.get(key);
          if (entry != null && entry.loaded()) {
            bequeath(key, entry, heir, Reason.TRAFFIC);
          }
        });
    earned.clear();
  }

  /**
   * Does as {@link #timeOut} for a job whose look-up of its receipt is late. It has no commit yet.
   */
  public void lookUpIsLate(Job job, int shard, long sentNanos, long nowNanos) {
    long waitedNanos = noteWait(shard, sentNanos, nowNanos);
    Entry entry = job.entry();
    if (waitedNanos <= Tuning.STUCK_STORE_NANOS || entry == null || !entry.loaded()) {
      return;
    }
    context.troubles.storeIsLate(job.key(), nowNanos - waitedNanos, nowNanos);
    KeyState state = entry.state();
    Member heir = null;
    if (job.forward.wantsKey() && nowNanos - sentNanos <= Tuning.RESEND_NANOS) {
      heir = job.caller();
    } else if (job.stage() == Stage.QUEUED_FOR_RECEIPT
        && state != null
        && state.queue.first() == job) {
      heir = wanting(state, nowNanos);
    }
    if (heir != null) {
      bequeath(job.key(), entry, heir, Reason.STUCK_STORE);
    }
  }

  /**
   * Hands over a key whose claim or commit is stuck, since only this member's link may be at fault.
   * If the shard itself is down, the heir gets stuck too, and soon nobody wants the key.
   */
  public void timeOut(KeyState state, long nowNanos) {
    Batch sent = state.sent();
    Taking taking = state.taking();
    long ageNanos =
        sent != null
            ? nowNanos - sent.sentNanos()
            : taking == null ? 0 : taking.claimAgeNanos(nowNanos);
    long patienceNanos = context.reach.patienceNanos(state.shard, nowNanos);
    if (ageNanos < patienceNanos) {
      if (sent != null || ageNanos > 0) {
        agenda.lookBy(state, nowNanos - ageNanos + patienceNanos);
      }
      return;
    }
    long waitedNanos = Math.max(ageNanos, noteWait(state.shard, nowNanos - ageNanos, nowNanos));
    agenda.lookAgainAfter(state, nowNanos + Tuning.LATE_LOOK_NANOS);
    if (waitedNanos > Tuning.STUCK_STORE_NANOS) {
      context.troubles.storeIsLate(state.key, nowNanos - waitedNanos, nowNanos);
      // A caller whose look-up is stuck too is in no queue, and its move waits for this commit.
      KeyState.Heir named = state.heir();
      Member heir =
          named != null && named.reason() == Reason.STUCK_STORE
              ? named.member()
              : wanting(state, nowNanos);
      if (heir != null) {
        ownership.handOver(state, heir, Reason.STUCK_STORE);
      }
    }
  }

  /**
   * Notes that a request is late, and returns for how long its shard has answered none. That counts
   * earlier requests too, since each is given up with its call, or when its key is fenced.
   */
  private long noteWait(int shard, long sentNanos, long nowNanos) {
    context.reach.awaits(shard, sentNanos);
    long silentNanos = context.reach.silentNanos(shard, nowNanos);
    long waitedNanos = Math.max(silentNanos, nowNanos - sentNanos);
    if (waitedNanos >= Tuning.SLOW_SERVER_NANOS) {
      unhealthyUntilNanos = nowNanos + Tuning.UNHEALTHY_NANOS;
    }
    // A store may answer reads and finish nobody's writes. Keys would then only go round.
    if (waitedNanos >= Tuning.RESEND_NANOS) {
      long forNanos =
          waitedNanos > Tuning.STUCK_STORE_NANOS
              ? Tuning.UNHEALTHY_NANOS
              : Tuning.SLOW_SERVER_NANOS;
      stuck.merge(shard, new Stuck(sentNanos, nowNanos + forNanos), Stuck::with);
    }
    return silentNanos;
  }

  /** Returns a member that waits for a stuck key, and would take it. */
  private @Nullable Member wanting(KeyState state, long nowNanos) {
    for (Job job : state.jobs()) {
      // A caller that finds the store as slow says so when it sends its call again.
      boolean current = job.ask().borrows() || nowNanos - job.queuedNanos() <= Tuning.RESEND_NANOS;
      if (current && job.forward.wantsKey() && !context.isSelf(job.from)) {
        return job.caller();
      }
    }
    return null;
  }
}
