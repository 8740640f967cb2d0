package dev.leasehold.internal.call;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Lines;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A member's one answer to overload: it limits the calls and the bytes that are under way, and the
 * other calls wait in a line. If the line stands for a second, it is kept to an eighth as many
 * calls as can be under way, and the rest are refused. So those which are answered have not waited
 * long.
 *
 * <p>The window on calls closes while even the quickest of them is slow. A dead owner or shard
 * slows only some; a queue that stands, wherever it is, slows them all. A queue also builds up call
 * by call. So a delay that comes at once and then stays the same is the way's own, and holds
 * nothing up.
 */
final class Admission implements Lines.Line {
  private static final int LEAST_WINDOW = 64;
  private static final int NO_WINDOW = 1 << 20;

  /** Calls that only time out may all be for a dead shard, and must leave room for others. */
  private static final int LEAST_UNANSWERED_WINDOW = 1024;

  /** A pause makes calls slow too, but they then all end together. */
  private static final int STANDING_ROUNDS = 2;

  /** A shorter overload is waited out. */
  private static final int SHEDDING_ROUNDS = 4;

  /**
   * A few calls are quick by luck in any queue, and would widen the window without end. So while
   * calls are refused, this many slow ones take back what a quick one gave.
   */
  private static final int SLOW_PER_QUICK = 32;

  private final Context context;
  private final Consumer<PendingCall> start;
  private final Callers callers;
  private final Function<PendingCall, ByteBudget> budgetOf;

  /** The lines for shards that have used up their share of the bytes; null if this is for one. */
  private final @Nullable Map<ByteBudget, Admission> sidings;

  private final Ration ration;
  private final Queue<PendingCall> line = new ArrayDeque<>();
  private final Timer recheck = Timer.of(unused -> {});
  private int window = NO_WINDOW;

  /** The calls under way that began in this round, and in the last. Older ones take no room. */
  private int young;

  private int old;
  private int underWay;
  private long roundNanos;
  private long lastRoundNanos;
  private int ends;
  private long quickestNanos = Long.MAX_VALUE;
  private int slowRounds;

  /**
   * The quickest call of the last round that had any, and whether it was a leap from the one
   * before.
   */
  private long lastQuickestNanos;

  private boolean leapt;

  /**
   * Whether the window, the bytes or the gate have held a call in this round, and for how many
   * rounds before.
   */
  private boolean held;

  private int heldRounds;

  /** How many calls were under way when one was last held, or the most since. */
  private int capacity;

  private volatile int room = Router.UNLIMITED;

  /** How long the quickest calls take when this member's own calls form no queue. */
  private long usualNanos;

  /** Makes one for the small calls of all shards, each of which has a share of the bytes. */
  Admission(Context context, Consumer<PendingCall> start, Callers callers) {
    this(context, start, callers, sharesOfBytes(context), new HashMap<>());
  }

  /** Makes one whose calls all have the same budget. */
  Admission(Context context, Consumer<PendingCall> start, Callers callers, ByteBudget bytes) {
    this(context, start, callers, call -> bytes, null);
  }

  private Admission(
      Context context,
      Consumer<PendingCall> start,
      Callers callers,
      Function<PendingCall, ByteBudget> budgetOf,
      @Nullable Map<ByteBudget, Admission> sidings) {
    this.context = context;
    this.start = start;
    this.callers = callers;
    ration = new Ration(context.lag);
    this.budgetOf = budgetOf;
    this.sidings = sidings;
  }

  private static Function<PendingCall, ByteBudget> sharesOfBytes(Context context) {
    Budgets budgets = new Budgets(context);
    return call -> budgets.of(context.shards.of(call.key), 0);
  }

  /** Returns when a call that is still held is refused: later, its work would likely be wasted. */
  static long lastStartNanos(PendingCall call) {
    return call.deadlineNanos - (call.deadlineNanos - call.startNanos) / 6;
  }

  /** Returns how many more calls may come before the rest are refused. Any thread may ask. */
  int room() {
    return room;
  }

  /** Starts a call and returns true, or holds it. */
  boolean offer(PendingCall call) {
    long nowNanos = context.now();
    endRound(nowNanos);
    int left = room;
    if (left != Router.UNLIMITED) {
      room = left - 1;
      // After a long turn so many have ended that all which the gate let in can start at once.
      held |= left <= 1;
    }
    ByteBudget bytes = budgetOf.apply(call);
    if (line.isEmpty()
        && sidingFor(bytes) == null
        && hasRoom(bytes)
        && nowNanos < lastStartNanos(call)) {
      start(call, bytes, nowNanos);
      return true;
    }
    hold(call);
    return false;
  }

  private void hold(PendingCall call) {
    call.admission = this;
    line.add(call);
    context.lines.add(this);
  }

  /**
   * Returns where a shard's calls must wait for its bytes, or null if they need not. In this line
   * they would hold up those of other shards, for as long as theirs is down.
   */
  private @Nullable Admission sidingFor(ByteBudget bytes) {
    if (sidings == null || context.shards.count() == 1) {
      return null;
    } else if (!bytes.hasRoom()) {
      return sidings.computeIfAbsent(bytes, share -> new Admission(context, start, callers, share));
    }
    Admission siding = sidings.get(bytes);
    return siding == null || siding.line.isEmpty() ? null : siding;
  }

  @Override
  public boolean isEmpty() {
    return line.isEmpty() && room == Router.UNLIMITED;
  }

  @Override
  public boolean startWaiting() {
    long nowNanos = context.now();
    endRound(nowNanos);
    boolean any = false;
    for (PendingCall call = line.peek(); call != null; call = line.peek()) {
      // Its own timer ends one that is too late.
      boolean wanted = !call.hasEnded() && nowNanos < lastStartNanos(call);
      boolean shed = wanted && ration.hasWaitedTooLong(call, nowNanos);
      ByteBudget bytes = budgetOf.apply(call);
      Admission siding = wanted && !shed ? sidingFor(bytes) : null;
      if (wanted && !shed && siding == null && !hasRoom(bytes)) {
        break;
      }
      line.remove();
      if (shed) {
        any = true;
        call.router.giveUp(call, Router.OVERLOADED);
      } else if (siding != null) {
        siding.hold(call);
      } else if (wanted) {
        any = true;
        context.timers.cancel(call);
        start(call, bytes, nowNanos);
      }
    }
    int left =
        heldRounds < SHEDDING_ROUNDS
            ? Router.UNLIMITED
            : capacity + Math.max(LEAST_WINDOW / 2, capacity / 8) - young - old - line.size();
    if (ration.limit() != Ration.NONE) {
      left = Math.min(left, ration.limit() + Ration.LONGEST_LINE - underWay - line.size());
    }
    room = left;
    if (!line.isEmpty() || left <= 0) {
      // A full ration opens when a call ends, and each wake-up takes CPU that is short.
      long pauseNanos =
          underWay >= ration.limit() ? Tuning.ADMISSION_ROUND_NANOS : 2 * Tuning.FIRST_PAUSE_NANOS;
      context.timers.setBy(recheck, nowNanos + pauseNanos);
    }
    return any;
  }

  private boolean hasRoom(ByteBudget bytes) {
    if (!ration.allows(underWay)) {
      return false;
    }
    if (young + old < window && bytes.hasRoom()) {
      capacity = Math.max(capacity, young + old + 1);
      return callers.keepUp();
    }
    held = true;
    capacity = Math.max(LEAST_WINDOW, Math.min(window, young + old));
    return false;
  }

  private void start(PendingCall call, ByteBudget bytes, long nowNanos) {
    call.budget = bytes;
    call.admittedNanos = Math.max(1, nowNanos);
    call.admittedBytes = call.bytes();
    bytes.take(call.admittedBytes);
    young++;
    underWay++;
    start.accept(call);
  }

  /**
   * Hears that a call has its answer, and goes on with only this many bytes. That wait shows no
   * queue, and needs no other room.
   */
  void holdsAnswer(PendingCall call, long answerBytes) {
    ended(call);
    call.admittedNanos = 0;
    call.admittedBytes = answerBytes;
    Objects.requireNonNull(call.budget).take(answerBytes);
  }

  /** Hears that a call has ended, whether it had started or not. */
  void ended(PendingCall call) {
    if (call.budget != null) {
      call.budget.giveBack(call.admittedBytes);
    }
    if (call.admittedNanos == 0) {
      return;
    }
    underWay--;
    if (call.admittedNanos >= roundNanos) {
      young--;
    } else if (call.admittedNanos >= lastRoundNanos) {
      old--;
    }
    long nowNanos = context.now();
    ends++;
    // Taken for a slow answer, one timeout in an outage would close the window as a queue does.
    if (call.ranOutOfTime || nowNanos >= Router.startByNanos(call)) {
      ration.timedOut();
      return;
    }
    long tookNanos = nowNanos - call.admittedNanos;
    ration.answered(tookNanos, call.deadlineNanos - call.startNanos);
    quickestNanos = Math.min(quickestNanos, tookNanos);
    if (window < NO_WINDOW && tookNanos < usualNanos + queueNanos() / 2) {
      window++;
    } else if (heldRounds >= SHEDDING_ROUNDS
        && tookNanos > usualNanos + queueNanos()
        && ends % SLOW_PER_QUICK == 0) {
      window = Math.max(LEAST_WINDOW, window - 1);
    }
  }

  private void endRound(long nowNanos) {
    ration.endRound(nowNanos);
    long elapsedNanos = nowNanos - roundNanos;
    if (elapsedNanos < Tuning.ADMISSION_ROUND_NANOS) {
      return;
    }
    heldRounds =
        held && elapsedNanos < SHEDDING_ROUNDS * Tuning.ADMISSION_ROUND_NANOS ? heldRounds + 1 : 0;
    held = false;
    // A queue goes on answering. After a silence, a slow round is the first of its kind.
    if (ends == 0 || elapsedNanos >= 2 * Tuning.ADMISSION_ROUND_NANOS) {
      slowRounds = 0;
    }
    if (ends > 0) {
      adjust(elapsedNanos);
    }
    old = young;
    young = 0;
    lastRoundNanos = roundNanos;
    roundNanos = nowNanos;
    ends = 0;
    quickestNanos = Long.MAX_VALUE;
  }

  private void adjust(long elapsedNanos) {
    boolean answered = quickestNanos != Long.MAX_VALUE;
    if (answered) {
      learnUsual();
    }
    long allowedNanos = usualNanos + queueNanos();
    slowRounds = quickestNanos > allowedNanos ? slowRounds + 1 : 0;
    if (slowRounds >= STANDING_ROUNDS) {
      // As many as end in the time allowed, at the present pace.
      long fitting =
          answered
              ? Math.max(LEAST_WINDOW, ends * allowedNanos / elapsedNanos)
              : LEAST_UNANSWERED_WINDOW;
      window = (int) Math.min(window, fitting);
    }
  }

  /**
   * Returns how much longer than usual a call must take to show a queue. With no queue, a write may
   * wait for a look-up and for the commit before its own, so on a slow store its time varies
   * widely.
   */
  private long queueNanos() {
    return Math.max(
        Tuning.STANDING_QUEUE_NANOS, Math.min(2 * usualNanos, Tuning.ADMISSION_ROUND_NANOS));
  }

  private void learnUsual() {
    long riseNanos = quickestNanos - lastQuickestNanos;
    boolean level = riseNanos <= Math.max(Tuning.STANDING_QUEUE_NANOS / 4, quickestNanos / 16);
    // A queue stops growing too when a limit stops it.
    boolean unlimited = heldRounds == 0 && !callers.areNearLimit();
    // Calls as few as the least window are no queue either.
    boolean few = Math.min(window, underWay) <= LEAST_WINDOW;
    if (quickestNanos < usualNanos || (level && (few || (leapt && unlimited)))) {
      usualNanos = quickestNanos;
    }
    leapt = !level;
    lastQuickestNanos = quickestNanos;
  }
}
