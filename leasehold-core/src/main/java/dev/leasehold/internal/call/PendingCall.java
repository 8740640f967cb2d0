package dev.leasehold.internal.call;

import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * A call on its way to a key's owner. The {@link Router} finds the owner, sends it again when
 * needed, and ends it at its deadline; a subclass says what to ask and what the answers mean.
 */
public abstract class PendingCall extends Timer {
  /** What a call is doing. Only the methods of this class change it. */
  enum Step {
    /** It waits to be admitted. */
    HELD,
    /** It is making an attempt, or waits for something of its own, such as the store. */
    ACTIVE,
    /** It is a write, and waits for an earlier one of its thread. */
    BLOCKED,
    /** A forward is out. */
    SENT,
    /** It makes its next attempt at {@link PendingCall#retryNanos}. */
    PAUSED,
    ENDED
  }

  final Router router;
  Key key;
  long startNanos;
  long deadlineNanos;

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

  /** See {@link FlowControl#putsOff}. */
  boolean isPutOff;

  /** The shard that it waits for before it is admitted; null if it waits for none. */
  @Nullable ShardOutage outage;

  /** The first forward that was sent again because it was slow; 0 if none was. */
  long slowNumber;

  /** Until when a late forward is not taken for lost, since something else is known to delay it. */
  long noResendUntilNanos = Long.MIN_VALUE;

  /** Whether it was ended for lack of time, which can be well before its deadline. */
  boolean ranOutOfTime;

  int redirects;
  int pauses;

  /** Whether a copy that got no clear answer may have run, or may yet. */
  boolean inDoubt;

  /** Whether a copy got no answer at all, and so may still be on its way to an owner. */
  boolean hasLostCopy;

  /** When no owner starts the last copy any more, and when none starts any that got no answer. */
  long copyStartByNanos;

  long lostStartByNanos;

  /** The last member that was sent a copy and then fell silent; 0 if none has. */
  long silentCallee;

  /** Why an owner last turned it away, other than that time had run out. */
  Result.@Nullable Plain refusal;

  private Step step = Step.HELD;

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

  /** Leaves the step in which it has been waiting. */
  final void goOnFrom(Step awaited) {
    enter(Step.ACTIVE, step == awaited);
  }

  /** A blocked write may be run with the lambda before it, and so be sent or blocked anew. */
  final void block() {
    enter(Step.BLOCKED, step == Step.ACTIVE || step == Step.BLOCKED);
  }

  final void sent(long number, Member to, @Nullable Peer at, long nowNanos) {
    enter(Step.SENT, step == Step.ACTIVE || step == Step.BLOCKED);
    lastNumber = number;
    callee = to;
    peer = at;
    sentNanos = nowNanos;
  }

  final void pauseUntil(long nanos) {
    enter(Step.PAUSED, step == Step.ACTIVE);
    retryNanos = nanos;
  }

  final void end() {
    step = Step.ENDED;
  }

  private void enter(Step next, boolean allowed) {
    if (!allowed) {
      Invariant.check(false, "a call that is " + step + " is not " + next + " next");
    }
    step = next;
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
