package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Invocation;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.FailureText;
import dev.leasehold.internal.value.LikelySize;
import dev.leasehold.internal.value.RefusalText;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A write. A procedure runs at the owner, and a plain value is sent as it is. Code that only this
 * process has makes a {@link LocalRun}. Its {@link Step} says what it waits for, and its {@link
 * Doubt} whether it can still end as "not applied".
 */
public final class WriteCall extends PendingCall {
  /** What the copies that it has sent, or that an earlier call has sent, may have done. */
  private enum Doubt {
    /** None has run, and none will. */
    NONE,
    /** One may have run. */
    MAY_HAVE_RUN,
    /** One got no answer at all, so it may have run, or may yet. */
    MAY_YET_RUN
  }

  /** A move or a takeover turns a thread's writes away once or twice. */
  private static final int MOST_MISSES = 2;

  final List<Key> keys;
  final long thread;
  final WriteOrder.Place[] places;

  /** The forwards that its last copy was to follow, on its own key and on the others. */
  long afterNumber;

  List<Long> alsoAfter = List.of();

  /** Those of a copy that was turned away, since its owner lacked one of them. */
  List<Long> missed = List.of();

  /** Whether it may end {@linkplain FailFast long before its deadline} with a copy unanswered. */
  boolean failsFast;

  /** Null unless its caller gave the id, and a retry could be encoded otherwise. */
  public @Nullable EarlierReceipt earlierReceipt;

  private Change change;
  private final Completion<Value> completion;

  /** Null unless it calls a procedure, whose result may be of any size. */
  private final @Nullable LikelySize resultSize;

  private final boolean countsResult;

  private boolean runsHere;
  private boolean turnedRound;

  /** How often an owner has turned it away because the write before it had not run. */
  private int misses;

  /** When an owner last could not run it, or the transaction that it followed in running here. */
  private long sentBackNanos;

  private Doubt doubt;

  /** When no owner starts the last copy any more, and when none starts any that got no answer. */
  private long copyStartByNanos;

  private long lostStartByNanos;

  /** The last member that was sent a copy and then fell silent; 0 if none has. */
  private long silentCallee;

  /** Null until its code has to run here. */
  private @Nullable LocalRun localRun;

  /** Null until it has met a field that this build does not know. */
  private @Nullable SecondChance secondChance;

  /** {@code thread} names the thread that made the call. */
  public WriteCall(Router router, Change change, long thread, Completion<Value> completion) {
    super(router, change.keys().get(0));
    this.change = change;
    this.thread = thread;
    this.completion = completion;
    keys = change.keys();
    Signature procedure = change.ifApplied() == null ? change.procedure() : null;
    resultSize =
        procedure == null ? null : router.host.keys.table(key.table()).resultSize(procedure);
    countsResult = resultSize != null && !resultSize.admitsProbe(router.context.recentNanos());
    places = new WriteOrder.Place[keys.size()];
    runsHere = change.plain() == null && change.procedure() == null;
    doubt = change.stamp().retriesUnknown() ? Doubt.MAY_HAVE_RUN : Doubt.NONE;
  }

  Change change() {
    return change;
  }

  LocalRun localRun() {
    localRun = localRun != null ? localRun : new LocalRun(this);
    return localRun;
  }

  /** Returns what its code did here in this attempt, if it ran here. */
  private Ask.@Nullable Swap swap() {
    return localRun == null ? null : localRun.swap();
  }

  boolean isInDoubt() {
    return doubt != Doubt.NONE;
  }

  boolean hasLostCopy() {
    return doubt == Doubt.MAY_YET_RUN;
  }

  @Override
  void copyMayHaveRun() {
    doubt = hasLostCopy() ? doubt : Doubt.MAY_HAVE_RUN;
  }

  @Override
  void copyIsLost() {
    doubt = Doubt.MAY_YET_RUN;
    lostStartByNanos = Math.max(lostStartByNanos, copyStartByNanos);
  }

  @Override
  void calleeIsSilent(Member silent) {
    silentCallee = silent.id();
  }

  /**
   * Whether an earlier try may have hung the member that ran its code. A call that is only slow
   * must not look so, or overload would send ever more code to the side thread. Nor must one that
   * ends before a hung member could lose its keys, or every takeover would queue for that thread.
   */
  boolean isRetry(Member owner) {
    Stamp stamp = change.stamp();
    boolean outlastsAHang = deadlineNanos - startNanos > Tuning.HUNG_NANOS;
    if (stamp.retriesUnknown()
        || (stamp.timer() != null && stamp.timer().hasHung())
        || (outlastsAHang && silentCallee != 0 && silentCallee != owner.id())) {
      return true;
    } else if (!stamp.supplied()) {
      return false;
    }
    long sinceStartMillis = (router.context.now() - startNanos) / Timing.MILLISECOND_NANOS;
    long startMillis = router.context.env.clock().wallMillis() - sinceStartMillis;
    return startMillis - stamp.id().issuedAtMillis() > Tuning.RETRY_AGE_MILLIS;
  }

  boolean runsHere() {
    return runsHere;
  }

  /** Whether it can run here, between two lambdas, though its owner could run it. */
  boolean canRunHere() {
    return keys.size() == 1
        && (change.plain() == null
            || (change.plain() instanceof Ask.Swap put && put.intents().isEmpty()));
  }

  boolean borrowsAll() {
    return runsHere && keys.size() > 1;
  }

  /** Whether it was computed from the value that another write leaves, and so needs that one. */
  boolean isChainedTo(WriteCall earlier) {
    Ask.Swap swap = swap();
    return swap != null && swap.after() == earlier.number();
  }

  @Override
  Phase phaseOf(Step wait) {
    return wait == Step.ACTIVE ? Phase.CALLER : super.phaseOf(wait);
  }

  @Override
  long bytes() {
    int fetchedBytes = runsHere ? router.host.keys.table(key.table()).likelyBytes() : 0;
    return (long) change.argument().size()
        + fetchedBytes
        + (resultSize != null && countsResult ? resultSize.bytes() : 0);
  }

  @Override
  void attempt() {
    if (localRun != null) {
      localRun.endAttempt();
      localRun.dropSwap();
    }
    WriteOrder.Place earlier = router.order.earlier(this);
    if (earlier != null && keys.size() > 1) {
      joinIfBorrowing(earlier.write());
    }
    if (!router.context.joined()) {
      router.backOff(this);

    } else if (earlier != null
        && ((runsHere && !borrowsAll() && !ReserveCall.mayFollow(router, this))
            || !router.order.areEarlierSent(this))) {
      await(Step.BLOCKED);
    } else if (borrowsAll()) {
      router.send(this, router.context.self(), true);
    } else if (runsHere && localRun().isBarred()) {
      refusal = Result.Plain.FUNCTION_STUCK;
      router.backOff(this);
    } else if (runsHere) {
      ReserveCall.join(router, this);
    } else {
      // A copy at another key would borrow this one, and need a commit after the slow copy's.
      if (keys.size() > 1 && slowNumber == 0) {
        key = router.handOver.leadOf(keys);
      }
      router.route(this);
    }
  }

  /**
   * Runs here with the transaction before it, if that one has to, so that they share loans and
   * commits. One that began after the owner was last asked asks again, since that may have changed.
   */
  private void joinIfBorrowing(@Nullable WriteCall earlier) {
    if (earlier != null
        && earlier.borrowsAll()
        && keys.contains(earlier.key)
        && (runsHere
            || (startNanos <= earlier.sentBackNanos
                && Objects.equals(change.procedure(), earlier.change.procedure())))) {
      runsHere = true;
      key = earlier.key;
      sentBackNanos = Math.max(sentBackNanos, earlier.sentBackNanos);
    }
  }

  /** It names the writes that it must follow, and a time by which it must have started. */
  @Override
  void forward(Member owner, @Nullable Peer at, boolean confirmed, long nowNanos) {
    long after = router.order.after(this, owner, at == null || at.keepsOrder(owner.id()));
    if (after == WriteOrder.WAIT) {
      router.setTimer(this);
      endAttempt();
      return;
    }
    copyStartByNanos = Router.startByNanos(this);
    if (at != null && failsFast) {
      copyStartByNanos = Math.min(copyStartByNanos, FailFast.startByNanos(this, nowNanos));
    }
    // This thread too may stall before it takes the call, and a budget would then start anew.
    long startByMillis =
        at == null
            ? router.context.steadyClock.millis(nowNanos) + Router.budgetMillis(this, nowNanos)
            : at.clockBy(owner.id(), copyStartByNanos);
    router.post(
        this, owner, at, confirmed, nowNanos, startByMillis, after, alsoAfter, isRetry(owner));
    router.order.sent(this);
  }

  /** A transfer that ran here and could not borrow its other key goes to that one, once. */
  @Override
  void overloaded() {
    if (keys.size() != 2 || runsHere || turnedRound || !router.host.keys.serves(key)) {
      super.overloaded();
      return;
    }
    turnedRound = true;
    key = keys.get(1 - keys.indexOf(key));
    router.runnerChoice.refusedLoan(key);
    router.route(this);
  }

  @Override
  Ask ask(Member owner) {
    Ask.Swap swap = swap();
    if (swap != null) {
      return swap;
    } else if (change.plain() != null) {
      return change.plain();
    }
    return new Ask.Run(
        change.stamp(),
        Objects.requireNonNullElse(change.procedure(), change.cause().procedure()),
        change.argument(),
        keys,
        keys.size() > 1 && !runsHere ? lendAhead(owner) : List.of(),
        change.livesMillis(),
        runsHere && router.context.isSelf(owner.address()) ? change.logic() : null);
  }

  private List<Loan> lendAhead(Member owner) {
    if (router.context.isSelf(owner.address())) {
      return List.of();
    }
    List<Loan> loans = new ArrayList<>(keys.size() - 1);
    for (int i = 0; i < keys.size(); i++) {
      // An earlier write may have yet to borrow the key, and this one waits for that write.
      if (!keys.get(i).equals(key) && places[i].isFirst()) {
        Loan loan = router.host.lender.lendAhead(keys.get(i), owner);
        if (loan != null) {
          loans.add(loan);
        }
      }
    }
    return loans;
  }

  Invocation invocation() {
    String function = Objects.requireNonNull(change.logic()).function();
    return Invocation.of(function, keys, change.argument(), change.stamp());
  }

  @Override
  void answered(Result result) {
    if (result instanceof Result.Done done) {
      ran(done);
    } else if (result == Result.Plain.OK) {
      committedAsSent();
    } else if (result instanceof Result.Plain reason) {
      turnedAway(reason);
    } else if (Endings.covers(result)) {
      ranEarlier(result);
    } else {
      throw unexpected(result);
    }
  }

  /** A copy that was only slow can bring this in any step. */
  private void ran(Result.Done done) {
    if (isPutOff(done)) {
      copyMayHaveRun();
      router.backOff(this);
    } else {
      finish(done.outcome(), done.result(), done.cause());
    }
  }

  private void committedAsSent() {
    Ask.Swap swap = swap();
    if (swap != null) {
      finish(swap.outcome(), swap.result(), localRun().cause());
    } else if (change.plain() instanceof Ask.Swap) {
      finish(Receipt.Outcome.APPLIED, Value.ABSENT, null);
    } else {
      throw unexpected(Result.Plain.OK);
    }
  }

  private void turnedAway(Result.Plain reason) {
    switch (reason) {
      case CONFLICT -> attempt();
      case OUT_OF_ORDER -> tryAgainInOrder();
      case NO_PROCEDURE -> runHereInstead();
      case AWAITS_PERMIT -> router.backOff(this);
      case TIMER_IN_DOUBT ->
          router.giveUp(this, "The timer may have been changed since it was read");
      case STORE_LACKS_TIMERS ->
          reject("The write to " + key + " failed: this store cannot keep timers or events");
      case TOO_LARGE -> reject(Effect.TOO_LARGE);
      case FORGOTTEN -> {
        router.end(this);
        String text = "The request is too old to tell whether it has run, so it was not run again";
        completion.fail(new OutcomeUnknownException(text, change.stamp().givenId(), true));
      }
      default -> throw unexpected(reason);
    }
  }

  private void runHereInstead() {
    if (change.logic() == null) {
      router.giveUp(this, "The store cannot erase " + key);
      return;
    }
    if (secondChance != null) {
      secondChance.sentBackBy(callee());
    }
    runsHere = true;
    sentBackNanos = router.context.now();
    attempt();
  }

  /** Its id has a receipt, which does not give this call a result. */
  private void ranEarlier(Result result) {
    if (result instanceof Result.Reused && earlierReceipt != null && !earlierReceipt.wasSought()) {
      endAttempt();
      earlierReceipt.seek(this, change.stamp(), result);
    } else {
      endWithOutcome();
      localRun().dropSwap();
      Endings.tell(completion, change, result, localRun().sentInDoubt(), isInDoubt());
    }
  }

  /** Such a result is as good as lost on its way, and the next try gets it from the receipt. */
  private boolean isPutOff(Result.Done ran) {
    if (resultSize == null
        || step() != Step.ACTIVE
        || ran.outcome() != Receipt.Outcome.APPLIED
        || !router.flow.putsOff(this, ran.result())) {
      return false;
    }
    resultSize.saw(ran.result());
    return true;
  }

  /**
   * A write that expires at its owner takes all that follow it back to their caller. In a thread's
   * backlog the next is nearly as old, and would do the same, for as long as new ones come. So
   * those with little time left make way.
   */
  private void tryAgainInOrder() {
    missed = new ArrayList<>(alsoAfter);
    missed.add(afterNumber);
    if (++misses > MOST_MISSES && router.context.now() >= lastStartNanos()) {
      router.expire(this, "The write to " + key + " timed out behind earlier ones of its thread");
    } else {
      attempt();
    }
  }

  private void finish(Receipt.Outcome outcome, Value result, @Nullable Throwable thrown) {
    FieldRefusal refusal = FieldRefusal.in(thrown);
    if (refusal == null || !refusal.tentative) {
      conclude(outcome, result, thrown);
      return;
    }
    endAttempt();
    await(Step.SEEKS_CHANCE);
    secondChance = secondChance != null ? secondChance : new SecondChance(this);
    secondChance.seek(
        refusal,
        change.procedure(),
        worthAnotherTry -> {
          if (hasEnded()) {
            return;
          }
          goOnFrom(Step.SEEKS_CHANCE);
          if (worthAnotherTry) {
            runsHere = change.procedure() == null;
          } else if (isInDoubt() && change.stamp().hasOwnId()) {
            // Only a receipt can settle what became of the copy that got no answer.
            change = change.conclusive();
            runsHere = true;
          } else {
            conclude(outcome, result, thrown);
            return;
          }
          attempt();
        });
  }

  private void conclude(Receipt.Outcome outcome, Value result, @Nullable Throwable thrown) {
    if (isInDoubt() && change.stamp().outlives(thrown)) {
      // No receipt stops an earlier copy, which may yet reach a build that can run it.
      router.giveUp(
          this,
          "One try of the write to "
              + key
              + " got no answer, and the next failed: "
              + FailureText.headline(Effect.reason(result)));
      return;
    }
    endWithOutcome();
    router.context.count(Counters.Counter.WRITES);
    if (resultSize != null) {
      resultSize.saw(outcome == Receipt.Outcome.APPLIED ? result : Value.ABSENT);
    }
    boolean heard =
        switch (outcome) {
          case APPLIED -> completion.succeed(result);
          case REFUSED ->
              change.ifRefused() != null
                  ? completion.succeed(change.ifRefused())
                  : completion.fail(RefusalText.read(result));
          case FAILED -> completion.fail(failure(Effect.reason(result), thrown));
        };
    // The receipt must stay if another copy may still arrive, or if the caller may ask again.
    Stamp stamp = change.stamp();
    Member callee = callee();
    if (heard && !isInDoubt() && !stamp.supplied() && callee != null) {
      router.peers.sendWithNextCall(callee.address(), new PeerMessage.Settled(key, stamp.id()));
    }
  }

  private UpdateFailedException failure(String text, @Nullable Throwable thrown) {
    FieldRefusal refusal = FieldRefusal.in(thrown);
    return new UpdateFailedException(
        "The write to "
            + (refusal == null ? key : keys.get(refusal.cell))
            + " failed: "
            + FailureText.headline(text),
        thrown != null ? thrown : FailureText.asCause(text));
  }

  /** The request has a receipt now, so a copy that is still on its way changes nothing. */
  private void endWithOutcome() {
    doubt = isInDoubt() ? Doubt.MAY_HAVE_RUN : doubt;
    router.flow.committed(this);
    router.end(this);
  }

  /** Ends a write that left no receipt. An earlier copy that is in doubt may have run. */
  private void reject(String reason) {
    if (isInDoubt()) {
      router.giveUp(this, reason);
    } else {
      router.end(this);
      completion.fail(new UpdateFailedException(reason, null));
    }
  }

  @Override
  void ended() {
    endAttempt();
    router.order.leave(this, lostStartByNanos);
  }

  private void endAttempt() {
    if (localRun != null) {
      localRun.endAttempt();
    }
  }

  @Override
  String awaited() {

    if (refusal == Result.Plain.AWAITS_PERMIT) {
      return "the store and the coordinator to hear that timers or events are in use";
    } else if (refusal == Result.Plain.FUNCTION_STUCK) {
      return "earlier calls of its function, which have not returned";
    } else if (step() == Step.COMPUTING
        || (change.logic() != null && router.sideThread.hasLeftBehind(invocation()))) {
      return "its function to return";
    }
    WriteOrder.Place earlier = step() == Step.BLOCKED ? router.order.earlier(this) : null;
    if (earlier != null) {
      return "an earlier write of its thread, on " + earlier.runsAt();
    }
    for (Key other : keys) {
      String held = other.equals(key) ? null : Waits.atKey(router, other);
      if (held != null) {
        return other + ", which waits for " + held;
      }
    }
    ReserveCall reserve = runsHere && step() != Step.SENT ? router.reserving.get(key) : null;
    if (reserve != null) {
      return reserve.awaited();
    }
    return super.awaited() + (keys.size() > 1 ? ", or for the owners of its other keys" : "");
  }

  @Override
  void giveUp(String reason) {
    completion.fail(
        isInDoubt()
            ? new OutcomeUnknownException(reason, change.stamp().givenId())
            : new NotAppliedException(reason));
  }

  @Override
  public String toString() {
    return "the function of " + RecordedIds.inMessage(change.stamp().id()) + " on " + key;
  }
}
