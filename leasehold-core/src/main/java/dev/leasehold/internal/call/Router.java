package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.call.PendingCall.Step;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.member.TurnGuard;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.txn.RunnerChoice;
import dev.leasehold.store.Key;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The calling half of a member. It sends each call to the key's owner, which may be this member,
 * follows redirects, and waits out the lease of an owner that does not answer.
 */
public final class Router {
  /** A timer may run a tick late, and a call must end by its deadline. */
  private static final long EARLY_NANOS = 2 * TimerWheel.TICK_NANOS;

  public static final String OVERLOADED = "This process or the cluster is overloaded";

  static final int UNLIMITED = Integer.MAX_VALUE;

  private static final int HINTED_REDIRECTS = 2;
  private static final int PROMPT_REDIRECTS = 8;

  public final Host host;
  public final Peers peers;
  public final SideThread sideThread;
  public final TurnGuard turnGuard;
  public final Expiry expiry;
  public final FleetList fleet;
  public final Isolation isolation;
  public final HandOver handOver;
  public final Censuses censuses;
  public final Trials trials;
  public final FeedPages feedPages;
  public final Context context;
  final Hints hints;
  final Map<Key, ReserveCall> reserving = new HashMap<>();
  final DirectReads directReads;
  final RunnerChoice runnerChoice;
  final WriteOrder order;
  private final SchemaChecks schemaChecks;

  final FlowControl flow;

  /** The calls that wait for a response, by the numbers of their forwards. */
  private final LongMap<PendingCall> out = new LongMap<>();

  public Router(Context context, OwnedKeys keys, Callers callers) {
    this.context = context;
    peers = new Peers(context, this::waitOutAll);
    hints = new Hints(context.settings.maxMemoryBytes() / 32);
    sideThread = new SideThread(context);
    turnGuard = new TurnGuard(context, sideThread);
    order = new WriteOrder(context);
    flow = new FlowControl(this, callers);
    expiry = new Expiry(this);
    fleet = new FleetList(context);
    isolation = new Isolation(context, peers, fleet);
    handOver = new HandOver(this);
    censuses = new Censuses(this);
    trials = new Trials(this);
    feedPages = new FeedPages(context);
    schemaChecks = new SchemaChecks(this);
    host =
        new Host(
            context,
            keys,
            peers,
            hints,
            sideThread,
            turnGuard,
            this::borrow,
            ExpireCall.removals(this));
    directReads = new DirectReads(context, flow, host);
    runnerChoice = new RunnerChoice(context, keys, hints, key -> host.take(key, null));
  }

  /** Any thread may use it. */
  public Admission admission() {
    return flow.admission;
  }

  /** As {@link #admit(PendingCall, long, long)}, for a call that the gate has let pass. */
  public void admit(PendingCall call, Admission.Pass pass, long startNanos, long deadlineNanos) {
    pass.arrived();
    call.pass = pass;
    call.isInBulk = pass.floods || !pass.isRefusable;
    admit(call, startNanos, deadlineNanos);
  }

  /** Takes a call of this process's, and starts it when there is room. */
  public void admit(PendingCall call, long startNanos, long deadlineNanos) {
    call.startNanos = startNanos;
    call.deadlineNanos = deadlineNanos;
    flow.admit(call);
  }

  /**
   * Ends the router of an engine that has failed. A write that an owner may yet start still comes
   * before its thread's next one, so the next router must be given to what this returns.
   */
  public Consumer<Router> abandon() {
    Iterable<WriteOrder.Place> places = order.abandon();
    return next -> next.order.inherit(places);
  }

  private void borrow(
      Key key, Member caller, Ask.Plain ask, long deadlineNanos, Borrower.Reply reply) {
    // Asking the directory would take longer, and could win a player's key from its own process.
    if (!context.isSelf(caller.address()) && host.keys.get(key) == null && hints.uses(key) < 0) {
      hints.put(key, caller);
    }
    start(new BorrowCall(this, key, ask, reply), deadlineNanos);
  }

  /** Starts a call that the engine makes for another. */
  void start(PendingCall call, long deadlineNanos) {
    call.startNanos = context.now();
    call.deadlineNanos = deadlineNanos;
    start(call);
  }

  void start(PendingCall call) {
    call.goOnFrom(Step.HELD);
    schemaChecks.attempt(call);
    if (!call.isSet()) {
      setTimer(call);
    }
  }

  /** Ends a call. A response that comes later counts for nothing. */
  void end(PendingCall call) {
    context.timers.cancel(call);
    forget(call);
    call.end();
    if (call.slowNumber != 0) {
      out.remove(call.slowNumber);
    }
    flow.ended(call);
    call.ended();
  }

  /**
   * Whether any of the keys is known to have another owner than this one. A market's host has taken
   * most keys of which others' names are still known here, and takes the rest at their first loan.
   */
  boolean hasAnyApartFrom(Member owner, List<Key> keys) {
    for (int i = 0; i < keys.size(); i++) {
      Key key = keys.get(i);
      Member known = host.keys.get(key) != null ? context.self() : hints.peek(key);
      if (known != null
          && !known.equals(owner)
          && !owner.equals(hints.markets.of(key.table(), context.recentNanos()))) {
        return true;
      }
    }
    return false;
  }

  void route(PendingCall call) {
    route(call, null, false);
  }

  private void route(PendingCall call, @Nullable Member told, boolean confirmed) {
    Entry entry = host.keys.get(call.key);
    route(call, entry, entry != null ? null : told != null ? told : hints.use(call.key), confirmed);
  }

  /** Sends a call to the key's likely owner. With none, or with an entry, that is this member. */
  void route(PendingCall call, @Nullable Entry entry, @Nullable Member owner, boolean confirmed) {
    if (!context.joined()) {
      call.pauseUntil(TimerWheel.looselyAfter(context.now()));
      setTimer(call);
      return;
    }
    Member self = context.self();
    Peer peer = owner == null || owner.id() == self.id() ? null : peers.at(owner.address());
    if (owner == null || peer == null) {
      if (entry != null && Host.waitsForSilentOwner(entry)) {
        waitForLease(call);
      }
      send(call, self, true);
    } else if (peers.isSilent(peer, owner.id(), context.now())
        || context.roster().hasEnded(owner.id())) {
      waitForLease(call);
      host.take(call.key, owner);
      send(call, self, true);
    } else {
      send(call, owner, confirmed);
    }
  }

  private void waitForLease(PendingCall call) {
    flow.waitsForLease(call);
    call.ownerIsSilent();
    // Only timers depend on the answer, and a coordinator that is too old for them lists no fleet.
    if (host.timers.permit.isLogged()) {
      isolation.suspect();
    }
  }

  void send(PendingCall call, Member to, boolean confirmed) {
    long nowNanos = context.now();
    if (budgetMillis(call, nowNanos) < 1) {
      expire(call);
    } else {
      Peer peer = context.isSelf(to.address()) ? null : peers.at(to.address());
      call.forward(to, peer, confirmed, nowNanos);
    }
  }

  /** Returns how long a forward that is sent now may wait at its owner. */
  static int budgetMillis(PendingCall call, long nowNanos) {
    return (int) ((startByNanos(call) - nowNanos) / Timing.MILLISECOND_NANOS);
  }

  /** Sends a call's forward. The last four arguments are those of {@link PeerMessage.Forward}. */
  void post(
      PendingCall call,
      Member to,
      @Nullable Peer peer,
      boolean confirmed,
      long nowNanos,
      long startByMillis,
      long after,
      List<Long> alsoAfter,
      boolean retry) {
    Ask ask = call.ask(to);
    long number = context.nextNumber();
    call.sent(number, to, peer, nowNanos);
    out.put(number, call);
    setTimer(call);
    if (peer != null) {
      context.count(Counters.Counter.FORWARDS);
    }
    boolean wantsKey =
        peer != null
            && !handOver.isAway(call.key)
            && host.wantsKey(call.key, ask, isOverdue(call, peer, nowNanos), nowNanos);
    context.send(
        to.address(),
        new PeerMessage.Forward(
            number,
            peer == null ? 0 : peers.call(peer, nowNanos),
            context.self().id(),
            to.id(),
            call.key,
            confirmed,
            wantsKey,
            host.mover.reportedLoad(call.key, wantsKey, nowNanos),
            budgetMillis(call, nowNanos),
            ask,
            after,
            startByMillis,
            retry,
            alsoAfter));
  }

  /** A call with a short timeout is never sent again, so the next one is overdue in its place. */
  private static boolean isOverdue(PendingCall call, Peer peer, long nowNanos) {
    return call.slowNumber != 0 || peer.timedOutSince(nowNanos - Tuning.STUCK_STORE_NANOS);
  }

  /** Returns the time after which no owner starts any copy of a call. */
  static long startByNanos(PendingCall call) {
    return call.deadlineNanos - Math.min(Tuning.ANSWER_NANOS, call.timeoutNanos() / 2);
  }

  public void receive(PeerMessage.Response response, long nowNanos) {
    PendingCall call = out.get(response.call());
    if (call == null
        || (response.call() != call.number() && !call.takesLateAnswer(response.result()))) {
      if (response.result() instanceof Result.Found found) {
        flow.cameLate(found.value());
      }
      return;
    }
    call.queuedNanos = response.queuedNanos();
    long sentNanos = call.slowNumber != 0 ? call.slowSentNanos : call.sentNanos();
    call.waitedNanos = sentNanos - call.startNanos + response.waitedNanos();
    if (call.peer() != null && response.call() == call.number()) {
      long member = Objects.requireNonNull(call.callee()).id();
      call.peer().clockShowed(member, response.clockMillis(), nowNanos);
    }
    if (call.watch != null && response.call() != call.number()) {
      call.watch.reopenUnanswered();
    }
    call.explain(response.spent(), nowNanos);
    if (call.step() == Step.SENT) {
      stopWaiting(call);
    }
    Result result = response.result();
    if (result != Result.Plain.EXPIRED) {
      call.refusal = result instanceof Result.Plain plain ? plain : null;
    }
    if (result.leavesDoubt(call.peer() != null)) {
      call.copyMayHaveRun();
    }
    if (result instanceof Result.Redirect redirect && call.followsKey()) {
      follow(call, redirect);
    } else if (result == Result.Plain.GONE) {
      waitOut(call);
    } else if (result == Result.Plain.OVERLOADED) {
      call.overloaded();
    } else if (result == Result.Plain.FUNCTION_STUCK) {
      backOff(call);
    } else if (result == Result.Plain.EXPIRED) {
      // The owner's clock may have been known badly, or not at all. It is known well now.
      if (call.pauses++ == 0) {
        call.attempt();
      } else {
        backOff(call);
      }
    } else {
      call.answered(result);
    }
  }

  /** Hears that an alarm has rung. That can pass the answer which set it, if the value is large. */
  public void rang(long alarm) {
    if (out.get(alarm) instanceof ReadCall read) {
      read.hasRung = true;
    }
  }

  private void follow(PendingCall call, Result.Redirect redirect) {
    call.redirects++;
    // Hints can form a circle, so after a few of them only the directory is believed, if it is up.
    boolean believed =
        redirect.confirmed()
            || call.redirects <= HINTED_REDIRECTS
            || !context.hearsCoordinator(context.now());
    Member owner = believed ? redirect.owner() : null;
    boolean pauses = call.redirects % PROMPT_REDIRECTS == 0;
    if (owner == null || pauses) {
      hints.markMissed(call.key);
    } else {
      hints.put(call.key, owner);
    }
    if (pauses) {
      backOff(call);
    } else {
      route(call, owner, redirect.confirmed());
    }
  }

  /** Stops waiting for a callee, and waits for its lease to end or for it to answer a ping. */
  private void waitOut(PendingCall call) {
    Member callee = Objects.requireNonNull(call.callee());
    if (call.step() == Step.SENT) {
      call.calleeIsSilent(callee);
    }
    forget(call);
    if (call.peer() == null && (!context.joined() || callee.id() == context.self().id())) {
      backOff(call);
    } else {
      peers.markSilent(peers.at(callee.address()), callee.id(), context.now());
      follow(call, new Result.Redirect(callee, true, false));
    }
  }

  /** Stops waiting for the answers of members whose leases have ended. */
  public void rosterChanged() {
    waitOutAll(
        call ->
            call.peer() != null
                && context.roster().hasEnded(Objects.requireNonNull(call.callee()).id()));
  }

  private void waitOutAll(Peer peer) {
    waitOutAll(call -> call.peer() == peer);
  }

  private void waitOutAll(Predicate<PendingCall> stuck) {
    List<PendingCall> calls =
        out.values().stream()
            .filter(stuck)
            .sorted(Comparator.comparingLong(PendingCall::number))
            .toList();
    for (PendingCall call : calls) {
      if (call.step() == Step.SENT && stuck.test(call)) {
        waitOut(call);
      }
    }
  }

  public void disconnected(Address address) {
    Peer peer = peers.disconnected(address);
    if (peer != null && peer.isAwaited()) {
      waitOutAll(peer);
    }
  }

  /** Tries again after a pause that doubles, so that no caller's retries can add to an overload. */
  void backOff(PendingCall call) {
    int doublings = Math.min(call.pauses++, Byte.SIZE);
    pause(call, Math.min(Tuning.LONGEST_PAUSE_NANOS, Tuning.FIRST_PAUSE_NANOS << doublings));
  }

  void pause(PendingCall call, long nanos) {
    call.pauseUntil(context.now() + nanos + 1);
    setTimer(call);
  }

  void giveUp(PendingCall call, String reason) {
    end(call);
    call.giveUp(reason);
  }

  /** Takes back a call's forward if it has not started here, and returns whether none is out. */
  boolean withdraw(PendingCall call) {
    if (call.step() == Step.SENT && call.peer() == null && host.withdraw(call.number())) {
      stopWaiting(call);
    }
    return call.step() != Step.SENT;
  }

  private void expire(PendingCall call) {
    expire(call, Waits.timedOut(call));
  }

  void expire(PendingCall call, String reason) {
    call.ranOutOfTime = true;
    Peer callee = call.peer();
    if (callee != null) {
      callee.timedOut(context.now());
    }
    giveUp(call, reason);
  }

  /** Gives up on the forward that is out, which may still run. */
  private void forget(PendingCall call) {
    if (call.step() == Step.SENT) {
      if (call.peer() == null) {
        call.explain(host.spentOn(call.number()), context.recentNanos());
      }
      stopWaiting(call);
      call.copyIsLost();
    }
  }

  private void stopWaiting(PendingCall call) {
    out.remove(call.number());
    call.goOnFrom(Step.SENT);
    if (call.peer() != null) {
      peers.answered(call.peer());
    }
  }

  void setTimer(PendingCall call) {
    if (call.hasEnded()) {
      return;
    }
    long dueNanos = Math.min(endNanos(call), call.lookNanos());
    if (call.step() == Step.PAUSED) {
      dueNanos = Math.min(dueNanos, call.retryNanos());
    } else if (isResent(call)) {
      dueNanos = Math.min(dueNanos, resendNanos(call));
    }
    context.timers.set(call, dueNanos);
  }

  /** Held calls end together, unless their timeouts are too short to allow for that. */
  private static long endNanos(PendingCall call) {
    long lastNanos = call.deadlineNanos - EARLY_NANOS;
    return call.step() == Step.HELD
        ? Math.min(
            TimerWheel.looselyAfter(call.lastStartNanos()), (call.lastStartNanos() + lastNanos) / 2)
        : lastNanos;
  }

  private static boolean isResent(PendingCall call) {
    return call.step() == Step.SENT && call.peer() != null && call.isRepeatable();
  }

  private long resendNanos(PendingCall call) {
    return Math.max(
        call.sentNanos()
            + Tuning.RESEND_NANOS
            + peers.slownessNanos(call.sentNanos())
            + Objects.requireNonNull(call.peer()).graceNanos(),
        call.noResendUntilNanos);
  }

  void timeOut(PendingCall call, long nowNanos) {
    if (nowNanos >= call.lookNanos()) {
      call.look(nowNanos);
    }
    if (call.hasEnded()) {
      return;
    }
    if (nowNanos >= endNanos(call)) {
      expire(call);
    } else if (call.step() == Step.PAUSED && nowNanos >= call.retryNanos()) {
      call.goOnFrom(Step.PAUSED);
      if (flow.isStillPutOff(call)) {
        backOff(call);
      } else {
        call.attempt();
      }
    } else if (isResent(call) && nowNanos >= resendNanos(call)) {
      resend(call, nowNanos);
    }
    setTimer(call);
  }

  private void resend(PendingCall call, long nowNanos) {
    Address callee = Objects.requireNonNull(call.peer()).address;
    if (context.env.mayBeQueued(callee, nowNanos - call.sentNanos())) {
      call.noResendUntilNanos = nowNanos + Tuning.BACKED_UP_LINK_NANOS;
      return;
    }
    // The store explains the wait. A second copy would ask for the loans again, and have them
    // fenced.
    if (call instanceof WriteCall write
        && write.keys.size() > 1
        && flow.outageOf(call.key).wasLateSince(nowNanos - Tuning.SLOW_SERVER_NANOS)) {
      call.noResendUntilNanos = nowNanos + Tuning.SLOW_SERVER_NANOS;
      return;
    }
    long slow = call.number();
    forget(call);
    if (call.slowNumber == 0) {
      call.slowNumber = slow;
      call.slowSentNanos = call.sentNanos();
      out.put(slow, call);
    }
    call.attempt();
  }
}
