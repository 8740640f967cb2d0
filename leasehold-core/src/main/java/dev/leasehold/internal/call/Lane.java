package dev.leasehold.internal.call;

import dev.leasehold.Priority;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Lines;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.rpc.RoundTrip;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one kind for one shard or owner. As many start as its {@link CallWindow} and its
 * bytes allow, and the others wait in line, where they cost nothing. Its {@link Backlog} says how
 * many it takes on. Threads that make {@linkplain Floods calls in bulk} have a second line, so the
 * others neither wait behind them nor are refused for them.
 */
final class Lane implements Lines.Line {
  /** A call that waits costs no CPU, while a caller that is refused at once may retry at once. */
  private static final int SHORT_LINE = 512;

  /** How many more calls an engine that is short of CPU starts before one is answered. */
  private static final int BEFORE_AN_ANSWER = 16;

  /** How many calls of each kind, to all shards together, may start in a burst of orphans. */
  private static final int AMONG_ORPHANS = 1024;

  /** One call's place in the line, and then its room. */
  final class Ticket {
    private final PendingCall call;
    private final long offeredNanos;
    private long batch = CallWindow.NO_BATCH;
    private long startedNanos;
    private int among;
    private long takenBytes;

    private Ticket(PendingCall call, long nowNanos) {
      this.call = call;
      offeredNanos = nowNanos;
    }

    Lane lane() {
      return Lane.this;
    }

    long bytes() {
      return takenBytes;
    }

    /** Frees the room of a call whose time says nothing of this lane's queue. */
    void giveBack() {
      leave();
    }

    /** Hears that the call has its answer, and goes on with only this many bytes. */
    void holdsAnswer(long answerBytes) {
      ended();
      take(answerBytes);
    }

    /** Hears that the call has ended, whether it had started or not. */
    void ended() {
      boolean underWay = batch != CallWindow.NO_BATCH;
      boolean tookRoom = leave();
      long nowNanos = context.now();
      if (holdsCalls || hasLimit()) {
        // However long ago the last turn was, an open window would start the whole line at once.
        window.keep(nowNanos);
      }
      if (underWay && !call.ranOutOfTime && nowNanos < Router.startByNanos(call)) {
        answered(this, nowNanos);
      } else if (tookRoom) {
        failed(call, nowNanos);
        window.timedOut(causeOfTimeout.apply(call), nowNanos);
      }
      if (underWay) {
        lastEndNanos = nowNanos;
      }
    }

    private boolean leave() {
      take(0);
      long left = batch;
      batch = CallWindow.NO_BATCH;
      return window.giveBack(left);
    }

    private void take(long newBytes) {
      bytes.add(newBytes - takenBytes);
      takenBytes = newBytes;
    }
  }

  private final Context context;
  private final Consumer<PendingCall> start;
  private final Function<PendingCall, CallWindow.Cause> causeOfTimeout;
  private final Callers callers;
  private final BytesUnderWay.Share bytes;
  private final CallWindow window;

  /** The line of busy keys may be longer, so that {@link BusyKeys} refuses the busiest first. */
  private final boolean isBusy;

  private final Lanes.Kind kind;
  private final Priority priority;
  private final Contest contest;
  private final Surge surge = new Surge();
  private final RoundTrip roundTrip = new RoundTrip();
  private final Queue<Ticket> line = new ArrayDeque<>();
  private final Queue<Ticket> bulkLine = new ArrayDeque<>();
  private final Timer recheck = Timer.of(unused -> {});

  /** Null while calls hardly wait in line. */
  private @Nullable Backlog backlog;

  /** When the line formed, or a pause last ended. The calls from before then are a burst. */
  private long lineNanos;

  private long lastEndNanos;

  /** Until when a call that ran out of time shows an overload, though no answers do. */
  private long failingUntilNanos = Long.MIN_VALUE;

  private boolean waitsForCallbacks;

  /** How many calls in the line have a higher priority than the lane. */
  private int outranking;

  private volatile int room = Router.UNLIMITED;
  private volatile boolean isFullForAll;
  private volatile boolean holdsCalls;

  /** The calls that have passed the gate while it was short, and that the engine has yet to see. */
  private final AtomicInteger coming = new AtomicInteger();

  Lane(
      Context context,
      Lanes.Kind kind,
      Priority priority,
      Contest contest,
      Consumer<PendingCall> start,
      Function<PendingCall, CallWindow.Cause> causeOfTimeout,
      Callers callers,
      BytesUnderWay budget) {
    this.context = context;
    window = new CallWindow(kind.patience(priority, false));
    this.kind = kind;
    this.contest = contest;
    this.priority = priority;
    isBusy = kind == Lanes.Kind.BUSY_WRITES;
    this.start = start;
    this.causeOfTimeout = causeOfTimeout;
    this.callers = callers;
    bytes = budget.newShare();
  }

  /** Returns how many more calls may come before a flood is refused. Any thread may ask. */
  int room() {
    return room;
  }

  /** Any thread may ask. */
  boolean isFullFor(Admission.Pass pass) {
    return pass.floods ? room <= 0 : isFullForAll;
  }

  /** Whether it holds or refuses calls. Any thread may ask. */
  boolean isShort() {
    return holdsCalls || room != Router.UNLIMITED;
  }

  /** Whether it has room for a call besides those that are on their way. Any thread may ask. */
  boolean expects(Admission.Pass pass) {
    return pass.floods ? coming.get() < room : !isFullForAll;
  }

  /** Counts a call that has passed the gate, or with -1 its arrival. Any thread may. */
  void expect(int change) {
    coming.addAndGet(change);
  }

  /**
   * Whether a new call would only join the line. The engine then has a turn by its next shared
   * wake-up, and whenever an answer makes room. Any thread may ask.
   */
  boolean holdsCalls() {
    return holdsCalls;
  }

  /** Whether it neither holds a call back nor would. */
  boolean isUnused() {
    return held() == 0 && (window.isOpen() || window.underWay() == 0);
  }

  /** Lets no more than so many calls start before some are answered, unless it has a limit. */
  void goSlowlyFrom(int calls) {
    if (window.isOpen()) {
      window.limitTo(calls, context.now());
    }
  }

  /** Gives a call its ticket. Starts it and returns true, or holds it. */
  boolean offer(PendingCall call) {
    long nowNanos = context.now();
    if (context.env.queuedNanos() > Tuning.STARVED_NANOS && !window.isClear(nowNanos)) {
      // On a full machine the first word of a queue can be seconds away.
      goSlowlyFrom(window.underWay() + BEFORE_AN_ANSWER);
    }
    Ticket ticket = new Ticket(call, nowNanos);
    call.ticket = ticket;
    int left = room;
    if (left != Router.UNLIMITED) {
      room = left - 1;
      if (left <= 1 && backlog != null) {
        // After a long turn so many have ended that all which the gate let in can start at once.
        backlog.wasReached();
      }
    }
    if (held() == 0 && hasRoom(nowNanos) && nowNanos < call.lastStartNanos()) {
      start(ticket, nowNanos);
      return true;
    }
    lineNanos = held() == 0 ? nowNanos : lineNanos;
    (call.isInBulk ? bulkLine : line).add(ticket);
    outranking += isOutrankedBy(call) ? 1 : 0;
    context.lines.add(this);
    return false;
  }

  @Override
  public boolean isEmpty() {
    return held() == 0 && room == Router.UNLIMITED;
  }

  @Override
  public boolean startWaiting() {
    long nowNanos = context.now();
    boolean any = false;
    for (Ticket next = firstLine().peek(); next != null; next = firstLine().peek()) {
      PendingCall call = next.call;
      if (call.hasEnded()) {
        removeFirst();
        continue;
      }
      boolean tooLate = nowNanos >= call.lastStartNanos();
      // No call gives way to a mere trial, since the store may be about to end a pause.
      if (!tooLate && (!hasRoom(nowNanos) || (window.isFull() && isStale(call, nowNanos)))) {
        break;
      }
      removeFirst();
      any = true;
      if (tooLate) {
        failed(call, nowNanos);
        call.router.expire(call, Waits.timedOut(call));
      } else if (isStale(call, nowNanos) && isOverloadedFor(call, nowNanos)) {
        failed(call, nowNanos);
        call.router.giveUp(call, Router.OVERLOADED);
      } else {
        context.timers.cancel(call);
        start(next, nowNanos);
      }
    }
    int left = roomLeft(nowNanos);
    room = left;
    isFullForAll = backlog != null && line.size() - SHORT_LINE >= backlog.limit();
    holdsCalls = held() > 0 && window.isFull();
    if (holdsCalls && kind == Lanes.Kind.COLD_WRITES) {
      context.orphans.writesWait(nowNanos);
    }
    if (held() > 0 || left <= 0) {
      // Most that makes room comes with a turn. Callbacks that catch up tell the engine nothing.
      context.timers.setBy(
          recheck,
          waitsForCallbacks
              ? nowNanos + 2 * Tuning.FIRST_PAUSE_NANOS
              : Math.min(
                  holdsSurgeBack(nowNanos) ? surge.periodEndNanos() : Long.MAX_VALUE,
                  TimerWheel.looselyAfter(nowNanos)));
    }
    return any;
  }

  private int roomLeft(long nowNanos) {
    if (backlog != null && (backlog.isIdle(nowNanos) || isAmongOrphans(nowNanos))) {
      backlog = null;
    }
    if (backlog == null || !backlog.hasLimit()) {
      return Router.UNLIMITED;
    }
    int left = backlog.limit() + SHORT_LINE - inFlight();
    if (left <= 0) {
      backlog.wasReached();
    }
    return left;
  }

  private boolean hasLimit() {
    return backlog != null && backlog.hasLimit();
  }

  private int inFlight() {
    return window.underWay() + held();
  }

  private int held() {
    return line.size() + bulkLine.size();
  }

  private Queue<Ticket> firstLine() {
    return line.isEmpty() ? bulkLine : line;
  }

  private void answered(Ticket ticket, long nowNanos) {
    PendingCall call = ticket.call;
    long tookNanos = nowNanos - ticket.startedNanos;
    long queuedNanos = Math.min(tookNanos, call.queuedNanos + context.env.queuedNanos());
    if (isPaused(nowNanos)) {
      // The calls that the pause has held up are a burst, and no overload.
      lineNanos = nowNanos;
      backlog = hasLimit() ? backlog : null;
    }
    roundTrip.took(tookNanos, nowNanos);
    surge.answered(tookNanos - queuedNanos);
    Patience patience = kind.patience(priority, contest.isOn(nowNanos));
    // One owner's queue must not hold up the quiet keys of the others.
    if (queuedNanos > Math.max(patience.queueNanos, tookNanos / 2)
        && (call.peer() == null || isBusy)
        && surge.wasOnSince(ticket.startedNanos)) {
      goSlowlyFrom(window.underWay() + 1);
    }
    long waitedNanos = ticket.startedNanos - ticket.offeredNanos;
    // Fewer calls may not shorten the queue. That must show before any is refused.
    boolean widens = !isBusy && priority != Priority.LOW && !hasLimit();
    window.putUpWith(patience, widens ? waitedNanos / 2 : 0);
    window.answered(ticket.among, tookNanos, queuedNanos, call.timeoutNanos(), nowNanos);
    if (backlog == null) {
      long allowedNanos = isBusy ? 2 * Tuning.KEY_QUEUE_NANOS : Tuning.QUEUE_NANOS;
      if (waitedNanos > allowedNanos) {
        backlog = new Backlog(allowedNanos, inFlight(), nowNanos);
      }
    } else if (backlog.answered(waitedNanos + tookNanos, waitedNanos, call.timeoutNanos(), nowNanos)
        && !backlog.endRound(inFlight(), callers.areNearLimit(), nowNanos)) {
      backlog = null;
    }
  }

  private void removeFirst() {
    outranking -= isOutrankedBy(firstLine().remove().call) ? 1 : 0;
  }

  /** Whether the answers have stopped. Those of a few slow calls are always far apart. */
  private boolean isPaused(long nowNanos) {
    return nowNanos - lastEndNanos >= Math.max(Tuning.STANDING_NANOS, roundTrip.patienceNanos());
  }

  /**
   * Whether a call makes way for newer ones in an overload, as they have more time left. One that
   * was made before the line formed is part of a burst, and is waited out. A busy key's is not: if
   * it expired at the owner, all that follow it in its thread would have to be sent again. Nor is
   * any while a call of higher priority waits behind it.
   */
  private boolean isStale(PendingCall call, long nowNanos) {
    long ageNanos = nowNanos - call.startNanos;
    if (window.isOpen() || isOutrankedBy(call) || isAmongOrphans(nowNanos)) {
      return false;
    } else if (outranking > 0) {
      return ageNanos > call.timeoutNanos() / 4;
    }
    return isBusy
        ? ageNanos > call.timeoutNanos() / 2
        : call.startNanos >= lineNanos && ageNanos > call.timeoutNanos() / 3;
  }

  /** Short of a known overload, a stale call is as likely to be answered as a new one. */
  private boolean isOverloadedFor(PendingCall call, long nowNanos) {
    return isBusy
        || outranking > 0
        || nowNanos < failingUntilNanos
        || (hasLimit() && nowNanos - call.startNanos > call.timeoutNanos() / 2);
  }

  private void failed(PendingCall call, long nowNanos) {
    failingUntilNanos = Math.max(failingUntilNanos, nowNanos + call.timeoutNanos() / 3);
  }

  /** Whether a call has a higher priority, and is here only to stay behind its thread's last. */
  boolean isOutrankedBy(PendingCall call) {
    return call.pass.priority.compareTo(priority) > 0;
  }

  /** A surge is held back to keep others' floods from delaying calls of high priority. */
  private boolean holdsSurgeBack(long nowNanos) {
    return window.isOpen() && priority != Priority.HIGH && surge.holdsBack(nowNanos);
  }

  /**
   * Whether a burst of orphans explains the queue. Every survivor is then short of CPU whatever its
   * lanes do, and few calls at a time would only make each dearer.
   */
  private boolean isAmongOrphans(long nowNanos) {
    return context.orphans.isOn(nowNanos) && !isBusy && priority != Priority.LOW;
  }

  private boolean hasRoom(long nowNanos) {
    boolean isOwed =
        isAmongOrphans(nowNanos) && window.underWay() < AMONG_ORPHANS / context.shards.count();
    if (!bytes.hasRoom() || (!isOwed && (holdsSurgeBack(nowNanos) || !window.admits(nowNanos)))) {
      return false;
    }
    waitsForCallbacks = !callers.keepUp();
    return !waitsForCallbacks;
  }

  private void start(Ticket ticket, long nowNanos) {
    ticket.batch = window.take(nowNanos);
    surge.started(nowNanos);
    ticket.among = window.underWay();
    ticket.startedNanos = nowNanos;
    ticket.take(ticket.call.bytes());
    ticket.call.admittedNanos = nowNanos;
    start.accept(ticket.call);
  }
}
