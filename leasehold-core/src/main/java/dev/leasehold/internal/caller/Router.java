package dev.leasehold.internal.caller;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Roster;
import dev.leasehold.internal.owner.Entries;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import io.netty.util.collection.LongObjectHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The caller's half of a member. It sends each call to the key's owner, which may be this member,
 * follows redirects, and waits at the directory for an owner that does not answer.
 */
public final class Router {
  /** How often timers are looked at while anything is waiting. */
  public static final long TICK_NANOS = 10 * Timing.MILLISECOND_NANOS;

  public static final String OVERLOADED = "This process or the cluster is overloaded";

  /** A call that a living owner has not answered this long after its patience was probably lost. */
  private static final long RESEND_NANOS = 700 * Timing.MILLISECOND_NANOS;

  /** The owner drops a call this long before its deadline, so the caller hears "not applied". */
  private static final long ANSWER_NANOS = 60 * Timing.MILLISECOND_NANOS;

  private static final int HINTED_REDIRECTS = 2;
  private static final int PROMPT_REDIRECTS = 8;

  final Context context;
  final Host host;
  final Map<Key, ReserveOp> reserving = new HashMap<>();
  final DirectReads directReads;
  final Runner runner;

  private final Pacer<Op> reads = new Pacer<>();
  private final Pacer<Op> writes = new Pacer<>();
  private final Roster<Op> ops = new Roster<>();
  private final LongObjectHashMap<Op> calls = new LongObjectHashMap<>();
  private long nextTickNanos;

  public Router(Context context, Entries entries) {
    this.context = context;
    directReads = new DirectReads(context);
    host =
        new Host(
            context,
            entries,
            (key, deadlineNanos, listener) -> start(new BorrowOp(key, listener), deadlineNanos));
    runner = new Runner(context, host);
  }

  public Host host() {
    return host;
  }

  /** Whether a new call could be started or held. Any thread may ask. */
  public boolean hasRoomFor(Op op) {
    return !pacerOf(op).isFull();
  }

  private Pacer<Op> pacerOf(Op op) {
    return op instanceof ReadOp ? reads : writes;
  }

  /** Takes a call of this process's, and starts it when its turn comes. */
  public void admit(Op op, long deadlineNanos) {
    op.deadlineNanos = deadlineNanos;
    Pacer<Op> pacer = pacerOf(op);
    long nowNanos = context.now();
    if (deadlineNanos < nextTickNanos && isStale(op, nowNanos)) {
      op.giveUp("The call on " + op.key + " timed out before the member's engine came to it");
    } else if (pacer.isStarved() && host.serves(op.key)) {
      // It needs only a commit, and a call that finds or takes a key needs several round trips.
      start(op, deadlineNanos);
    } else if (pacer.admit(op, nowNanos - beganNanos(op), nowNanos)) {
      startPaced(op, pacer, nowNanos);
    }
  }

  private void startPaced(Op op, Pacer<Op> pacer, long nowNanos) {
    op.pacer = pacer;
    op.startedNanos = nowNanos;
    pacer.started();
    start(op, op.deadlineNanos);
  }

  /**
   * Starts held calls as room allows, and turns away those that have used up half of their time.
   */
  private void release(Pacer<Op> pacer, long nowNanos) {
    pacer.tick(nowNanos);
    for (Op op = pacer.first(); op != null; op = pacer.first()) {
      if (isStale(op, nowNanos)) {
        op.giveUp(OVERLOADED);
      } else if (pacer.hasRoom()) {
        startPaced(op, pacer, nowNanos);
      } else {
        return;
      }
      pacer.removeFirst();
    }
  }

  private boolean isStale(Op op, long nowNanos) {
    return op.deadlineNanos - nowNanos < context.settings.timeoutNanos() / 2;
  }

  void start(Op op, long deadlineNanos) {
    op.deadlineNanos = deadlineNanos;
    ops.add(op);
    op.attempt(this);
  }

  /** Ends an op. A response that comes later counts for nothing. */
  void end(Op op) {
    op.done = true;
    ops.remove(op);
    forget(op);
    if (op.pacer != null) {
      op.pacer.ended(op.startedNanos, context.now());
      op.pacer = null;
    }
    op.ended(this);
  }

  /** Returns when the caller made the call. */
  long beganNanos(Op op) {
    return op.deadlineNanos - context.settings.timeoutNanos();
  }

  void route(Op op) {
    route(op, host.has(op.key) ? null : context.hints.use(op.key), false);
  }

  private void route(Op op, @Nullable Member owner, boolean confirmed) {
    if (!context.joined()) {
      pause(op, TICK_NANOS);
      return;
    }
    Member self = context.self();
    if (owner != null && !confirmed) {
      context.peers.doubt(owner);
    }
    if (owner == null || owner.id() == self.id() || host.has(op.key)) {
      if (host.waitsForSilentOwner(op.key)) {
        op.ownerIsSilent();
      }
      send(op, self, true);
    } else if (context.peers.isSilent(owner)) {
      op.ownerIsSilent();
      host.take(op.key, owner);
      send(op, self, true);
    } else {
      send(op, owner, confirmed);
    }
  }

  void send(Op op, Member to, boolean confirmed) {
    long nowNanos = context.now();
    long leftNanos = op.deadlineNanos - nowNanos;
    long budgetNanos = leftNanos - Math.min(ANSWER_NANOS, context.settings.timeoutNanos() / 2);
    if (budgetNanos < Timing.MILLISECOND_NANOS) {
      timeOut(op);
      return;
    }
    boolean local = context.isSelf(to.address());
    if (!local) {
      context.count(Counters.Counter.FORWARDS);
      context.peers.sendRiders(to.address());
    }
    op.call = context.nextNumber();
    op.callee = to;
    op.sentNanos = nowNanos;
    calls.put(op.call, op);
    Ask ask = op.ask(this, to);
    context.send(
        to.address(),
        new PeerMessage.Forward(
            op.call,
            local ? 0 : context.peers.nextSequence(to.address()),
            context.self().id(),
            to.id(),
            op.key,
            confirmed,
            host.wantsKey(ask),
            host.load(),
            (int) (budgetNanos / Timing.MILLISECOND_NANOS),
            ask));
  }

  public void receive(PeerMessage.Response response) {
    Op op = calls.remove(response.call());
    if (op == null) {
      return;
    }
    op.call = 0;
    Result result = response.result();
    if (result instanceof Result.Redirect redirect && op.followsKey()) {
      follow(op, redirect);
    } else if (result == Result.Plain.GONE) {
      waitOut(op);
    } else if (result == Result.Plain.OVERLOADED) {
      op.overloaded(this);
    } else if (result == Result.Plain.EXPIRED) {
      timeOut(op);
    } else {
      op.answered(this, result);
    }
  }

  private void follow(Op op, Result.Redirect redirect) {
    op.inDoubt |= redirect.inDoubt();
    op.redirects++;
    // Hints can form a circle, so after a few of them only the directory is believed.
    Member owner =
        redirect.confirmed() || op.redirects <= HINTED_REDIRECTS ? redirect.owner() : null;
    context.hints.put(op.key, owner);
    if (op.redirects % PROMPT_REDIRECTS == 0) {
      context.hints.put(op.key, null);
      pause(op, Math.min(10, op.redirects / PROMPT_REDIRECTS - 1) * TICK_NANOS);
    } else {
      route(op, owner, redirect.confirmed());
    }
  }

  /**
   * Stops waiting for an op's callee, and waits for its lease to end or for it to answer a ping.
   */
  private void waitOut(Op op) {
    Member callee = Objects.requireNonNull(op.callee);
    context.peers.markSilent(callee);
    forget(op);
    if (context.joined() && callee.id() == context.self().id()) {
      pause(op, TICK_NANOS);
    } else {
      follow(op, new Result.Redirect(callee, true, false));
    }
  }

  /** Whether an op is out at another member, which has sent nothing at all since. */
  boolean awaitsQuietPeer(Op op) {
    return op.call != 0
        && op.callee != null
        && !context.isSelf(op.callee.address())
        && !context.peers.heardSince(op.callee.address(), op.sentNanos);
  }

  public void disconnected(Address peer) {
    context.peers.disconnected(peer);
    ops.forEach(
        op -> {
          if (op.call != 0 && op.callee != null && op.callee.address().equals(peer)) {
            waitOut(op);
          }
        });
  }

  void pause(Op op, long nanos) {
    op.retryNanos = context.now() + nanos + 1;
  }

  void giveUp(Op op, String reason) {
    if (op.pacer != null) {
      op.pacer.failed();
    }
    end(op);
    op.giveUp(reason);
  }

  private void timeOut(Op op) {
    giveUp(op, "The call on " + op.key + " timed out");
  }

  /** Gives up on the forward that is out, which may still run. */
  private void forget(Op op) {
    if (op.call != 0) {
      calls.remove(op.call);
      op.call = 0;
      op.inDoubt = true;
    }
  }

  /**
   * Runs the timers. A call that would be overdue by the next tick, {@code gapNanos} on, ends now.
   */
  public void tick(long nowNanos, long gapNanos) {
    nextTickNanos = nowNanos + gapNanos + TICK_NANOS;
    ops.forEach(op -> tick(op, nowNanos));
  }

  private void tick(Op op, long nowNanos) {
    op.tick(this, nowNanos);
    if (op.done) {
      return;
    }
    if (nextTickNanos > op.deadlineNanos) {
      timeOut(op);
    } else if (op.retryNanos != 0 && nowNanos >= op.retryNanos) {
      op.retryNanos = 0;
      op.attempt(this);
    } else if (op.call != 0 && op.callee != null && !context.isSelf(op.callee.address())) {
      if (context.peers.quietNanos(op.callee.address(), op.sentNanos, nowNanos)
          > context.peers.patienceNanos()) {
        waitOut(op);
      } else if (nowNanos - op.sentNanos > context.peers.patienceNanos() + RESEND_NANOS
          && op.repeatable()) {
        forget(op);
        op.attempt(this);
      }
    }
  }

  /** Starts the held calls for which this turn has made room. */
  public void startHeld() {
    long nowNanos = context.now();
    release(reads, nowNanos);
    release(writes, nowNanos);
  }

  /** Returns how many calls are under way. */
  public int waiting() {
    return ops.size() + reads.held() + writes.held();
  }

  /** Ends the calls that have begun, each as in doubt, since a turn has thrown. */
  public void failAll() {
    ops.forEach(op -> op.inDoubt = true);
    ops.forEach(op -> giveUp(op, "An internal error ended the call on " + op.key));
  }

  /** Ends every call, since the member is closing. */
  public void giveUpAll() {
    ops.forEach(op -> giveUp(op, "The member closed during the call on " + op.key));
    for (Pacer<Op> pacer : List.of(reads, writes)) {
      for (Op op = pacer.first(); op != null; op = pacer.first()) {
        pacer.removeFirst();
        op.giveUp("The member closed before the call on " + op.key + " began");
      }
    }
  }
}
