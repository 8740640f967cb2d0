package dev.leasehold.internal.owner;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a key is better off with another member: for its traffic, for load, or for health.
 */
final class Mover {

  /** Below this many calls a second, a member's load is not worth evening out. */
  private static final int BUSY_LOAD = 1000;

  private static final int BACKLOG_JOBS = 500;
  private static final int QUEUED_LOANS = 3;
  private static final int MAX_SHED_KEYS_PER_SECOND = 200;

  /** A store call this late means that this member should be given no more keys. */
  private static final long SLOW_STORE_NANOS = Timing.SECOND_NANOS / 2;

  /** One this late, longer than a change of leader takes, costs it the key if another wants it. */
  private static final long STUCK_STORE_NANOS = 2 * Timing.SECOND_NANOS;

  /**
   * Keys that others have earned leave together, at these multiples of the wall clock. Their grants
   * then share the directory's log entries, of which one costs more than dozens of forwards.
   */
  private static final long ROUND_MILLIS = 50;

  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Ownership ownership;

  /** The keys that leave in the next round, and for whom. */
  private final Map<Key, Member> earned = new LinkedHashMap<>();

  private long round;
  private long secondNanos;

  /** Others' calls, counted as each key's traffic counts them. It may wrap. */
  private int served;

  private int servedBefore;
  private int load;
  private int shedLoad;
  private int shedKeys;
  private long unhealthyUntilNanos;

  Mover(Context context, Entries entries, Agenda agenda, Ownership ownership) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.ownership = ownership;
  }

  /** Returns the calls a second that this member serves for others. */
  int load() {
    return load;
  }

  boolean healthy() {
    return unhealthyUntilNanos == 0;
  }

  boolean awaitsRound() {
    return !earned.isEmpty();
  }

  /**
   * Counts another member's call, and arranges to hand it the key afterwards if it should have it.
   */
  void called(Entry entry, Address from, PeerMessage.Forward forward) {
    Reason reason = reasonToMove(entry, forward);
    if (reason == null) {
      return;
    }
    Key key = forward.key();
    Member caller = new Member(forward.fromMember(), from);
    // One that is earned again before its round is too busy to wait for it.
    if (reason == Reason.TRAFFIC && earned.putIfAbsent(key, caller) == null) {
      return;
    }
    earned.remove(key);
    agenda.open(key, entry).bequeath(caller, reason);
  }

  private @Nullable Reason reasonToMove(Entry entry, PeerMessage.Forward forward) {
    long nowNanos = context.now();
    Traffic traffic = entry.traffic;
    if (traffic == null) {
      traffic = new Traffic(0, nowNanos);
      entry.traffic = traffic;
    }
    entry.addCredit(1);
    entry.takeUses();
    boolean won = traffic.remote(forward.fromMember(), nowNanos);
    // A rate of its own would be over another stretch than the load, and after a pause far lower.
    int rate = (int) (load * traffic.closeWindow(nowNanos, ++served));
    boolean behind = isBehind(entry);
    if (behind) {
      traffic.startAgain(nowNanos);
    }
    if (!forward.wantsKey()) {
      return null;
    }
    return switch (context.settings.movePolicy()) {
      case ALWAYS_MOVE -> Reason.ALWAYS_MOVE;
      case NEVER_MOVE -> null;
      case ADAPTIVE ->
          behind
              ? null
              : won ? Reason.TRAFFIC : rate > 0 && sheds(rate, forward.load()) ? Reason.LOAD : null;
    };
  }

  /**
   * Calls that have been held up come in long runs from one member, and a busy owner makes few of
   * its own, so they say nothing about where a key belongs. A move would also send them all again.
   */
  private static boolean isBehind(Entry entry) {
    return !entry.loaded() || (entry.work != null && entry.work.queue.size() > BACKLOG_JOBS);
  }

  /**
   * A transaction that the owner lacks borrows the key for a commit of its own. Once such loans
   * queue, the key goes to a member that has the procedure, where they share commits again.
   */
  void lacksProcedure(Entry entry, Member caller, boolean wantsKey) {
    Work work = entry.work;
    if (wantsKey
        && work != null
        && work.borrowers >= QUEUED_LOANS
        && context.settings.movePolicy() != MovePolicy.NEVER_MOVE) {
      work.bequeath(caller, Reason.NO_PROCEDURE);
    }
  }

  /** A key is shed only if the caller would still be the less busy, so it does not come back. */
  private boolean sheds(int rate, int callerLoad) {
    long remaining = (long) load - shedLoad - rate;
    boolean sheds =
        load > BUSY_LOAD
            && shedKeys < MAX_SHED_KEYS_PER_SECOND
            && shedLoad < load / 4
            && remaining > callerLoad * 3L / 2 + rate;
    if (sheds) {
      shedLoad += rate;
      shedKeys++;
    }
    return sheds;
  }

  private void handOverEarned() {
    earned.forEach(
        (key, heir) -> {
          Entry entry = entries.get(key);
          if (entry != null && entry.loaded()) {
            agenda.open(key, entry).bequeath(heir, Reason.TRAFFIC);
          }
        });
    earned.clear();
  }

  void tick(long nowNanos) {
    long present = context.env.clock().wallMillis() / ROUND_MILLIS;
    if (present != round) {
      round = present;
      handOverEarned();
    }
    if (nowNanos - secondNanos >= Timing.SECOND_NANOS) {
      load = (int) ((served - servedBefore) * Timing.SECOND_NANOS / (nowNanos - secondNanos));
      servedBefore = served;
      secondNanos = nowNanos;
      shedLoad = 0;
      shedKeys = 0;
    }
    if (nowNanos > unhealthyUntilNanos) {
      unhealthyUntilNanos = 0;
    }
  }

  /**
   * Hands over a key whose claim or commit is stuck, since only this member's link may be at fault.
   * If the shard itself is down, the heir gets stuck too, and soon nobody wants the key.
   */
  void tick(Work work, long nowNanos) {
    boolean claiming = work.taking != null && work.entry.epoch != 0;
    long waitedNanos =
        work.sent != null
            ? nowNanos - work.sent.sentNanos
            : claiming ? nowNanos - work.takingSinceNanos : 0;
    if (waitedNanos > SLOW_STORE_NANOS) {
      unhealthyUntilNanos = nowNanos + 5 * Timing.SECOND_NANOS;
    }
    if (waitedNanos > STUCK_STORE_NANOS) {
      work.jobs()
          .filter(job -> job.forward.wantsKey() && !context.isSelf(job.from))
          .findFirst()
          .ifPresent(job -> ownership.handOver(work, job.caller(), Reason.STUCK_STORE));
    }
  }
}
