package dev.leasehold.internal.call;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Stopwatch;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A call on its way to a key's owner. The {@link Router} finds the owner, sends it again when
 * needed, and ends it at its deadline; a subclass says what to ask and what the answers mean.
 */
public abstract class PendingCall extends Timer {
  /**
   * What a call waits for. It is in one step at a time, and goes from each wait through {@link
   * #ACTIVE} to the next, or to its end.
   */
  enum Step {
    /** It waits to be admitted. */
    HELD(Phase.CALLER),
    /** It is making an attempt. A call that is no write also waits here for a server. */
    ACTIVE(Phase.STORE),
    /** Its table's entry has yet to admit this build. */
    AWAITS_SCHEMA(Phase.STORE),
    /** It is a write, and waits for an earlier one of its thread. */
    BLOCKED(Phase.EARLIER_WRITE),
    /** Its code must run here, and waits for the key's newest value. */
    AWAITS_RESERVATION(Phase.OTHER_FUNCTION),
    /** That code is on the side thread, or in line for it. */
    COMPUTING(Phase.FUNCTION),
    /** A forward is out. */
    SENT(Phase.NO_ANSWER),
    /** The owner says that its id was reused, and the store is asked for that receipt. */
    AWAITS_RECEIPT(Phase.RECEIPT),
    /** It has met a field that it may not keep or set, and seeks a {@link SecondChance}. */
    SEEKS_CHANCE(Phase.RETRY_PAUSE),
    /** It makes its next attempt at {@link PendingCall#retryNanos}. */
    PAUSED(Phase.RETRY_PAUSE),
    ENDED(Phase.CALLBACK);

    /** What a slow call calls it. */
    private final Phase phase;

    Step(Phase phase) {
      this.phase = phase;
    }
  }

  final Router router;
  Key key;
  long startNanos;
  long deadlineNanos;

  Admission.Pass pass = Admission.Pass.OWN;

  /** Whether it waits in the line of threads that make calls in bulk, if it must wait. */
  boolean isInBulk;

  /** What holds it or has let it start. Calls that the engine makes for other calls have none. */
  Lane.@Nullable Ticket ticket;

  /**
   * Whether that is for an {@linkplain OwnerLanes owner's lane}, and the ticket once it is past.
   */
  boolean waitsForOwner;

  Lane.@Nullable Ticket ownersTicket;

  long admittedNanos;

  /** How long it has queued since then, as far as its answer says. */
  long queuedNanos;

  /** How long it waited before it ran, here and at its owner, as far as its answer says. */
  long waitedNanos;

  /** See {@link FlowControl#putsOff}. */
  boolean isPutOff;

  /** The shard that it waits for before it is admitted; null if it waits for none. */
  @Nullable ShardOutage outage;

  /** The first forward that was sent again because it was slow; 0 if none was. */
  long slowNumber;

  long slowSentNanos;

  /** Until when a late forward is not taken for lost, since something else is known to delay it. */
  long noResendUntilNanos = Long.MIN_VALUE;

  /** Whether it was ended for lack of time, which can be well before its deadline. */
  boolean ranOutOfTime;

  int redirects;
  int pauses;

  /** Why an owner last turned it away, other than that time had run out. */
  Result.@Nullable Plain refusal;

  /** Where its time has gone. Most calls that the engine makes for itself have none. */
  @Nullable Stopwatch watch;

  private Step step = Step.HELD;

  /** Ends what it waits for, should the call end first. */
  private @Nullable Runnable cancelWait;

  // The last forward. The peer is null if it went to this member.
  private long lastNumber;
  private @Nullable Member callee;
  private @Nullable Peer peer;
  private long sentNanos;

  private long retryNanos;

  PendingCall(Router router, Key key) {
    this.router = router;
    this.key = key;
  }

  public final PendingCall timedBy(Stopwatch callers) {
    watch = callers;
    return this;
  }

  final Step step() {
    return step;
  }

  final long timeoutNanos() {
    return deadlineNanos - startNanos;
  }

  /** Returns when it is refused if it is still held: later, its work would likely be wasted. */
  final long lastStartNanos() {
    return deadlineNanos - timeoutNanos() / 6;
  }

  final boolean hasEnded() {
    return step == Step.ENDED;
  }

  /** Returns the number of the forward that is waiting for its response; 0 if none is. */
  final long number() {
    return step == Step.SENT ? lastNumber : 0;
  }

  final long lastNumber() {
    return lastNumber;
  }

  final @Nullable Member callee() {
    return callee;
  }

  final @Nullable Peer peer() {
    return peer;
  }

  final long sentNanos() {
    return sentNanos;
  }

  final long retryNanos() {
    return retryNanos;
  }

  /** Begins a wait that needs nothing undone if the call ends first. */
  final void await(Step wait) {
    await(wait, null);
  }

  final void await(Step wait, @Nullable Runnable cancel) {
    move(Step.ACTIVE, wait);
    cancelWait = cancel;
  }

  /** Leaves the step in which it has been waiting. */
  final void goOnFrom(Step awaited) {
    move(awaited, Step.ACTIVE);
    cancelWait = null;
  }

  final void sent(long number, Member to, @Nullable Peer at, long nowNanos) {
    await(Step.SENT);
    lastNumber = number;
    callee = to;
    peer = at;
    sentNanos = nowNanos;
  }

  final void pauseUntil(long nanos) {
    await(Step.PAUSED);
    retryNanos = nanos;
  }

  final void end() {
    move(step, Step.ENDED);
    Runnable cancel = cancelWait;
    cancelWait = null;
    if (cancel != null) {
      cancel.run();
    }
  }

  /** Nothing else changes the step. */
  private void move(Step from, Step to) {
    if (step != from) {
      Invariant.check(false, "a call that is " + step + " does not go from " + from + " to " + to);
    }
    step = to;
    if (watch != null) {
      // Any other wait may end in a task that has not looked at the clock.
      boolean hasLooked = from == Step.ACTIVE || from == Step.SENT || from == Step.HELD;
      watch.enter(phaseOf(to), hasLooked ? router.context.recentNanos() : router.context.now());
    }
  }

  /** Returns what a slow call calls a step. The answer to a forward says more of that. */
  Phase phaseOf(Step wait) {
    return wait.phase;
  }

  /**
   * Splits the wait for a forward as its owner tells. The rest was on the way, or in this process.
   */
  final void explain(Spent told, long nowNanos) {
    if (watch == null) {
      return;
    }
    long untoldNanos = peer == null ? 0 : watch.untoldNanos(told, nowNanos);
    long ownNanos =
        untoldNanos < Spent.LEAST_NANOS
            ? 0
            : Math.min(untoldNanos, router.context.env.queuedNanos());
    watch.explain(
        told.plus(Phase.CALLER, ownNanos < Spent.LEAST_NANOS ? 0 : ownNanos),
        peer == null ? Phase.OWNER_BUSY : Phase.NETWORK,
        nowNanos);
  }

  /** Returns the bytes that it carries or is likely to bring back. */
  long bytes() {
    return 0;
  }

  /** Makes the next attempt, knowing nothing new about the owner. */
  void attempt() {
    router.route(this);
  }

  /** Whether the call is for the key's owner, wherever that is, and not only for this member. */
  boolean followsKey() {
    return true;
  }

  /** Whether a second copy, sent while the first may only be slow, does no harm. */
  boolean isRepeatable() {
    return true;
  }

  /** Returns what to ask of {@code owner}, which is about to be sent it. */
  abstract Ask ask(Member owner);

  /**
   * Sends a forward, in time for the owner to start it.
   *
   * @param at null if the owner is this member
   */
  void forward(Member owner, @Nullable Peer at, boolean confirmed, long nowNanos) {
    router.post(this, owner, at, confirmed, nowNanos, Forward.ANY_TIME, 0, List.of(), false);
  }

  /** Hears that a copy may have run, though no answer says with what outcome. */
  void copyMayHaveRun() {}

  /** Hears that the last copy is no longer waited for. It may still be on its way to an owner. */
  void copyIsLost() {}

  /** Hears that the member which has the last copy has fallen silent. */
  void calleeIsSilent(Member silent) {}

  /**
   * Hears of the answer to a copy that was slow and has been sent again, and returns whether that
   * answer holds for every copy.
   */
  boolean takesLateAnswer(Result result) {
    return result instanceof Result.Done;
  }

  /** Takes an answer from the key's owner. */
  abstract void answered(Result result);

  /** Hears that the owner has no room for the call, or could not borrow a key for it. */
  void overloaded() {
    router.backOff(this);
  }

  /** Names what it is waiting for, to finish the sentence "timed out waiting for". */
  String awaited() {
    return Waits.ofForward(this);
  }

  /** Ends the call without an answer. */
  abstract void giveUp(String reason);

  /** Hears that the owner is thought silent, and that the call now waits for the key itself. */
  void ownerIsSilent() {}

  /** Returns when {@link #look} is due. */
  long lookNanos() {
    return Long.MAX_VALUE;
  }

  void look(long nowNanos) {}

  /** Cancels what else it has under way. */
  void ended() {}

  final IllegalStateException unexpected(Result result) {
    return new IllegalStateException(
        result + " does not answer " + getClass().getSimpleName() + " of " + key);
  }

  @Override
  protected final void due(long nowNanos) {
    router.timeOut(this, nowNanos);
  }
}
