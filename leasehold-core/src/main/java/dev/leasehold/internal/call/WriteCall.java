package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Invocation;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.Timer;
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
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write. A procedure runs at the owner, and a plain value is sent as it is. Code that only this
 * process has runs here, on the value that the owner reserves for it, and commits through the owner
 * on condition that no other write came between.
 */
public final class WriteCall extends PendingCall {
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

  /** What its code did here in this attempt, and what it threw. */
  private Ask.@Nullable Swap swap;

  private @Nullable Throwable cause;
  private @Nullable Runnable afterAttempt;

  /** Null until it has met a field that this build does not know. */
  private @Nullable SecondChance secondChance;

  /** How long its code took when it last ran here. */
  private long ranNanos;

  /** The results of the attempts that may have landed. */
  private List<Value> sentInDoubt = List.of();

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
    countsResult = resultSize != null && !resultSize.admitsProbe(router.context.now());
    places = new WriteOrder.Place[keys.size()];
    runsHere = change.plain() == null && change.procedure() == null;
    Stamp stamp = change.stamp();
    inDoubt = stamp.retriesUnknown();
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
    return swap != null && swap.after() == earlier.number();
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
    endAttempt();
    dropSwap();
    WriteOrder.Place earlier = router.order.earlier(this);
    if (earlier != null && keys.size() > 1) {
      joinIfBorrowing(earlier.write());
    }
    if (!router.context.joined()) {
      router.backOff(this);

    } else if (earlier != null
        && ((runsHere && !borrowsAll()) || !router.order.areEarlierSent(this))) {
      block();
    } else if (borrowsAll()) {
      router.send(this, router.context.self(), true);
    } else if (runsHere && isBarred()) {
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

  private void dropSwap() {
    if (swap != null && inDoubt && swap.outcome() == Receipt.Outcome.APPLIED) {
      sentInDoubt = new ArrayList<>(sentInDoubt);
      sentInDoubt.add(swap.result());
    }
    swap = null;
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
        runsHere ? change.logic() : null);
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

  private Invocation invocation() {
    String function = Objects.requireNonNull(change.logic()).function();
    return Invocation.of(function, keys, change.argument(), change.stamp());
  }

  /** See {@link SideThread#bars}. */
  boolean isBarred() {
    return change.logic() != null && router.sideThread.bars(invocation());
  }

  /** Whether its code belongs on the side thread. */
  boolean runsAside(Member owner, Value value) {
    return change.logic() != null
        && (isRetry(owner)
            || isLargeOn(value)
            || outlastsReservation()
            || router.sideThread.hasLeftBehind(invocation()));
  }

  private boolean outlastsReservation() {
    return ranNanos > Tuning.SHORTEST_RESERVATION_NANOS;
  }

  private boolean isLargeOn(Value value) {
    return SideThread.isLarge((long) value.size() + change.argument().size());
  }

  /**
   * Runs the code on a reserved value, sends the outcome to the owner, and returns the new value.
   *
   * @param moveAside see {@link dev.leasehold.internal.member.TurnGuard#run}
   */
  Value runOn(
      Member owner,
      long name,
      Value value,
      boolean endsReservation,
      Supplier<SideThread.Run> moveAside) {
    long beganNanos = router.context.now();
    Clock clock = router.context.env.clock();
    Effect effect =
        change.logic() == null
            ? effectOn(value, clock)
            : router.turnGuard.run(() -> effectOn(value, clock), moveAside);
    ranNanos = router.context.now() - beganNanos;
    send(owner, name, value, effect, endsReservation);
    return effect.values().get(0);
  }

  /**
   * Returns a run that does as {@link #runOn}, but later, and as the last of its reservation.
   * {@code then} runs once this attempt is over.
   */
  SideThread.Run setAside(Member owner, long name, Value value, Runnable then) {
    if (step() == Step.BLOCKED) {
      goOnFrom(Step.BLOCKED);
    }
    long beganNanos = router.context.now();
    Clock now = router.context.env.clock().stopped();
    afterAttempt = then;
    if (outlastsReservation()) {
      keepReserved(owner, then, beganNanos + 2 * ranNanos);
    }
    Consumer<Effect> send =
        effect -> {
          ranNanos = router.context.now() - beganNanos;
          if (router.context.joined()) {
            send(owner, name, value, effect, true);
          } else {
            attempt();
          }
        };
    return new SideThread.Run(
        invocation(),
        true,
        isLargeOn(value) ? deadlineNanos - startNanos : 0,
        List.of(value),
        () -> effectOn(value, now),
        () -> !hasEnded(),
        send);
  }

  /**
   * Keeps other writes from passing this run as they passed the last. Only code that has returned
   * once is waited for, and only for about as long again, so none that hangs holds a key.
   */
  private void keepReserved(Member owner, Runnable attempt, long untilNanos) {
    long nowNanos = router.context.now();
    if (afterAttempt == attempt
        && step() == Step.ACTIVE
        && nowNanos < untilNanos
        && router.context.joined()) {
      router.context.send(
          owner.address(), new PeerMessage.KeepReserved(key, router.context.self().id()));
      router.context.timers.set(
          Timer.of(unused -> keepReserved(owner, attempt, untilNanos)),
          nowNanos + Tuning.EXTEND_LOAN_NANOS);
    }
  }

  private Effect effectOn(Value value, Clock clock) {
    return change.logic() == null
        ? new Effect(Receipt.Outcome.APPLIED, List.of(change.argument()), Value.ABSENT, null)
        : Effect.of(change.logic(), keys, List.of(change.codec()), List.of(value), clock);
  }

  private void send(Member owner, long name, Value before, Effect effect, boolean endsReservation) {
    boolean applied = effect.outcome() == Receipt.Outcome.APPLIED;
    Value left = effect.values().get(0);
    Value after =
        applied
            ? left
            : Ask.Swap.unapplied(
                !change.stamp().outlives(effect.cause()), before.expires() && !left.expires());
    dropSwap();
    swap =
        new Ask.Swap(
            change.stamp(),
            name,
            endsReservation,
            effect.outcome(),
            after,
            effect.result(),
            change.cause(),
            effect.intents());
    cause = effect.cause();
    router.send(this, owner, false);
  }

  @Override
  void answered(Result result) {
    if (result instanceof Result.Done ran && isPutOff(ran)) {
      inDoubt = true;
      router.backOff(this);
    } else if (result instanceof Result.Done ran) {
      finish(ran.outcome(), ran.result(), ran.cause());
    } else if (result == Result.Plain.OK && swap != null) {
      finish(swap.outcome(), swap.result(), cause);
    } else if (result == Result.Plain.OK && change.plain() instanceof Ask.Swap) {
      finish(Receipt.Outcome.APPLIED, Value.ABSENT, null);
    } else if (result == Result.Plain.AWAITS_PERMIT) {
      refusal = Result.Plain.AWAITS_PERMIT;
      router.backOff(this);
    } else if (result == Result.Plain.TIMER_IN_DOUBT) {
      inDoubt = true;
      router.giveUp(this, "The timer may have been changed since it was read");
    } else if (result == Result.Plain.STORE_LACKS_TIMERS) {
      reject("The write to " + key + " failed: this store cannot keep timers or events");
    } else if (result == Result.Plain.CONFLICT) {
      attempt();
    } else if (result == Result.Plain.OUT_OF_ORDER) {
      missed = new ArrayList<>(alsoAfter);
      missed.add(afterNumber);
      tryAgainInOrder();
    } else if (result == Result.Plain.NO_PROCEDURE && change.logic() != null) {
      if (secondChance != null) {
        secondChance.sentBackBy(callee());
      }
      runsHere = true;
      sentBackNanos = router.context.now();
      attempt();
    } else if (result == Result.Plain.NO_PROCEDURE) {
      router.giveUp(this, "The store cannot erase " + key);
    } else if (result == Result.Plain.FORGOTTEN) {
      router.end(this);
      String reason = "The request is too old to tell whether it has run, so it was not run again";
      completion.fail(new OutcomeUnknownException(reason, change.stamp().givenId(), true));
    } else if (result instanceof Result.Reused
        && earlierReceipt != null
        && !earlierReceipt.wasSought()) {
      endAttempt();
      earlierReceipt.seek(this, change.stamp(), result);
    } else if (Endings.covers(result)) {
      endWithOutcome();
      dropSwap();
      Endings.tell(completion, change, result, sentInDoubt);
    } else if (result == Result.Plain.TOO_LARGE) {
      reject(Effect.TOO_LARGE);
    } else {
      throw unexpected(result);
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
    secondChance = secondChance != null ? secondChance : new SecondChance(this);
    secondChance.seek(
        refusal,
        change.procedure(),
        worthAnotherTry -> {
          if (hasEnded()) {
            return;
          } else if (worthAnotherTry) {
            runsHere = change.procedure() == null;
          } else if (inDoubt && change.stamp().hasOwnId()) {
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
    if (inDoubt && change.stamp().outlives(thrown)) {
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
    if (heard && !inDoubt && !stamp.supplied() && callee != null) {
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
    hasLostCopy = false;
    router.flow.committed(this);
    router.end(this);
  }

  /** Ends a write that left no receipt. An earlier copy that is in doubt may have run. */
  private void reject(String reason) {
    if (inDoubt) {
      router.giveUp(this, reason);
    } else {
      router.end(this);
      completion.fail(new UpdateFailedException(reason, null));
    }
  }

  @Override
  void ended() {
    if (earlierReceipt != null) {
      earlierReceipt.cancel();
    }
    endAttempt();
    router.leaveOrder(this);
  }

  /**
   * Lets a reservation that waits for this try go ahead. An earlier write may be waiting for it.
   */
  void endAttempt() {
    Runnable then = afterAttempt;
    afterAttempt = null;
    if (then != null) {
      then.run();
    }
  }

  @Override
  String awaited() {

    if (refusal == Result.Plain.AWAITS_PERMIT) {
      return "the store and the coordinator to hear that timers or events are in use";
    } else if (refusal == Result.Plain.FUNCTION_STUCK) {
      return "earlier calls of its function, which have not returned";
    } else if ((afterAttempt != null && step() == Step.ACTIVE)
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
        inDoubt
            ? new OutcomeUnknownException(reason, change.stamp().givenId())
            : new NotAppliedException(reason));
  }

  @Override
  public String toString() {
    return "the function of " + RecordedIds.inMessage(change.stamp().id()) + " on " + key;
  }
}
