package dev.leasehold.internal.call;

import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Lines;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Limits the calls of one kind that are under way for one shard, and their bytes, and the other
 * calls wait in a line. If the line stands for a second, it is kept to an eighth as many calls as
 * can be under way, and the rest are refused. So those which are answered have not waited long.
 *
 * <p>The window on calls closes while even the quickest of them is slow. A dead owner slows only
 * some; a queue that stands, wherever it is, slows them all. A queue also builds up call by call.
 * So a delay that comes at once and then stays the same is the way's own, and holds nothing up.
 */
final class Admission implements Lines.Line {
  private static final int LEAST_WINDOW = 64;
  private static final int NO_WINDOW = 1 << 20;

  /** Calls that only time out may all be for a dead owner, and must leave room for others. */
  private static final int LEAST_UNANSWERED_WINDOW = 1024;

  /** A pause makes calls slow too, but they then all end together. */
  private static final int STANDING_ROUNDS = 2;

  /** A shorter overload is waited out. */
  private static final int SHEDDING_ROUNDS = 4;

  static final long SHEDDING_NANOS = SHEDDING_ROUNDS * Tuning.ADMISSION_ROUND_NANOS;

  /**
   * A few calls are quick by luck in any queue, and would widen the window without end. So while
   * calls are refused, this many slow ones take back what a quick one gave.
   */
  private static final int SLOW_PER_QUICK = 32;

  private final Context context;
  private final Consumer<PendingCall> start;
  private final Callers callers;
  private final ByteBudget bytes;
  private final Credit credit;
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
  private boolean waitsForCallbacks;

  /** How many calls were under way when one was last held, or the most since. */
  private int capacity;

  private volatile int room = Router.UNLIMITED;

  /** How long the quickest calls take when this member's own calls form no queue. */
  private long usualNanos;

  Admission(Context context, Consumer<PendingCall> start, Callers callers, ByteBudget bytes) {
    this.context = context;
    this.start = start;
    this.callers = callers;
    this.bytes = bytes;
    credit = new Credit(context.lag);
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
    if (line.isEmpty() && hasRoom() && nowNanos < lastStartNanos(call)) {
      start(call, nowNanos);
      return true;
    }
    line.add(call);
    context.lines.add(this);
    return false;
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
      boolean shed = wanted && credit.hasWaitedTooLong(call, nowNanos);
      if (wanted && !shed && !hasRoom()) {
        break;
      }
      line.remove();
      if (shed) {
        any = true;
        call.router.giveUp(call, Router.OVERLOADED);
      } else if (wanted) {
        any = true;
        context.timers.cancel(call);
        start(call, nowNanos);
      }
    }
    int left =
        heldRounds < SHEDDING_ROUNDS
            ? Router.UNLIMITED
            : capacity + Math.max(LEAST_WINDOW / 2, capacity / 8) - young - old - line.size();
    if (credit.sheds()) {
      left = Math.min(left, credit.left() + Credit.LONGEST_LINE - line.size());
    }
    room = left;
    if (!line.isEmpty() || left <= 0) {
      // All else that makes room comes with a turn. Callbacks that catch up tell the engine
      // nothing.
      context.timers.setBy(
          recheck,
          !waitsForCallbacks
              ? roundNanos + Tuning.ADMISSION_ROUND_NANOS
              : nowNanos + 2 * Tuning.FIRST_PAUSE_NANOS);
    }
    return any;
  }

  private boolean hasRoom() {
    if (!credit.allows()) {
      return false;
    }
    if (young + old < window && bytes.hasRoom()) {
      capacity = Math.max(capacity, young + old + 1);
      waitsForCallbacks = !callers.keepUp();
      return !waitsForCallbacks;
    }
    held = true;
    capacity = Math.max(LEAST_WINDOW, Math.min(window, young + old));
    return false;
  }

  private void start(PendingCall call, long nowNanos) {
    credit.take(call);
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
    bytes.take(answerBytes);
  }

  /** Hears that a call waits out a silent owner's lease. */
  void waitsForLease(PendingCall call) {
    credit.giveBack(call);
  }

  /** Hears that a call has ended, whether it had started or not. */
  void ended(PendingCall call) {
    bytes.giveBack(call.admittedBytes);
    credit.giveBack(call);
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
      return;
    }
    long tookNanos = nowNanos - call.admittedNanos;
    credit.answered(tookNanos);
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
    long elapsedNanos = nowNanos - roundNanos;
    if (elapsedNanos < Tuning.ADMISSION_ROUND_NANOS) {
      return;
    }
    credit.endRound(nowNanos);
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
