package dev.leasehold.internal.call;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.call.PendingCall.Step;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write's code in its caller's process, on a value that the owner has reserved. The outcome
 * goes to the owner as a swap, which commits on condition that no other write came between.
 */
final class LocalRun {
  private final WriteCall write;
  private final Router router;

  /** What the code did in this attempt, and what it threw. */
  private Ask.@Nullable Swap swap;

  private @Nullable Throwable cause;

  /** Lets the reservation go ahead that waits for this attempt's run aside. */
  private @Nullable Runnable afterAttempt;

  /** How long the code took when it last ran. */
  private long ranNanos;

  /** Whether its value expires, and had yet to when that run began. */
  private boolean foundAlive;

  /** The results of the attempts that may have landed. */
  private List<Value> sentInDoubt = List.of();

  LocalRun(WriteCall write) {
    this.write = write;
    router = write.router;
  }

  Ask.@Nullable Swap swap() {
    return swap;
  }

  @Nullable Throwable cause() {
    return cause;
  }

  List<Value> sentInDoubt() {
    return sentInDoubt;
  }

  void dropSwap() {
    if (swap != null && write.isInDoubt() && swap.outcome() == Receipt.Outcome.APPLIED) {
      sentInDoubt = new ArrayList<>(sentInDoubt);
      sentInDoubt.add(swap.result());
    }
    swap = null;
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

  /** See {@link SideThread#bars}. */
  boolean isBarred() {
    return write.change().logic() != null && router.sideThread.bars(write.invocation());
  }

  /** Whether the code belongs on the side thread. */
  boolean belongsAside(Member owner, Value value) {
    return write.change().logic() != null
        && (write.isRetry(owner)
            || isLargeOn(value)
            || outlastsReservation()
            || router.sideThread.hasLeftBehind(write.invocation()));
  }

  private boolean outlastsReservation() {
    return ranNanos > Tuning.SHORTEST_RESERVATION_NANOS;
  }

  private boolean isLargeOn(Value value) {
    return SideThread.isLarge((long) value.size() + write.change().argument().size());
  }

  /**
   * Runs the code on a reserved value, and sends the outcome to the owner.
   *
   * @param moveAside see {@link dev.leasehold.internal.member.TurnGuard#run}
   */
  void runOn(ReservedTurn turn, boolean endsReservation, Supplier<SideThread.Run> moveAside) {
    Value value = turn.value();
    long beganNanos = router.context.now();
    Clock clock = router.context.env.clock();
    if (write.watch != null) {
      write.watch.enter(Phase.FUNCTION, beganNanos);
    }
    Effect effect =
        write.change().logic() == null
            ? effectOn(value, clock)
            : router.turnGuard.run(() -> effectOn(value, clock), moveAside);
    ranNanos = router.context.now() - beganNanos;
    send(turn, effect, endsReservation);
  }

  /**
   * Returns a run that does as {@link #runOn}, but later, and as the last of its reservation.
   * {@code then} runs once this attempt is over.
   */
  SideThread.Run setAside(ReservedTurn turn, Runnable then) {
    Value value = turn.value();
    write.await(Step.COMPUTING);
    long beganNanos = router.context.now();
    Clock now = router.context.env.clock().stopped();
    afterAttempt = then;
    if (outlastsReservation()) {
      keepReserved(turn.owner, then, beganNanos + 2 * ranNanos);
    }
    Consumer<Effect> send =
        effect -> {
          write.goOnFrom(Step.COMPUTING);
          ranNanos = router.context.now() - beganNanos;
          if (router.context.joined()) {
            send(turn, effect, true);
          } else {
            write.attempt();
          }
          turn.end();
        };
    return new SideThread.Run(
        write.invocation(),
        true,
        isLargeOn(value) ? write.timeoutNanos() : 0,
        List.of(value),
        () -> effectOn(value, now),
        () -> !write.hasEnded(),
        send);
  }

  /**
   * Keeps other writes from passing this run as they passed the last. Only code that has returned
   * once is waited for, and only for about as long again, so none that hangs holds a key.
   */
  private void keepReserved(Member owner, Runnable attempt, long untilNanos) {
    long nowNanos = router.context.now();
    if (afterAttempt == attempt
        && write.step() == Step.COMPUTING
        && nowNanos < untilNanos
        && router.context.joined()) {
      router.context.send(
          owner.address(), new PeerMessage.KeepReserved(write.key, router.context.self().id()));
      router.context.timers.set(
          Timer.of(unused -> keepReserved(owner, attempt, untilNanos)),
          nowNanos + Tuning.EXTEND_LOAN_NANOS);
    }
  }

  /** Hears that the code is about to run on this value, whether in the turn or aside. */
  void beginsOn(Value value) {
    foundAlive = value.expires() && !value.isDue(router.context.env.clock());
  }

  private Effect effectOn(Value value, Clock clock) {
    Change change = write.change();
    return change.logic() == null
        ? new Effect(Receipt.Outcome.APPLIED, List.of(change.argument()), Value.ABSENT, null)
        : Effect.of(change.logic(), write.keys, List.of(change.codec()), List.of(value), clock);
  }

  private void send(ReservedTurn turn, Effect effect, boolean endsReservation) {
    Change change = write.change();
    Value left = effect.values().get(0);
    Value after =
        effect.outcome() == Receipt.Outcome.APPLIED
            ? left
            : Ask.Swap.unapplied(
                !change.stamp().outlives(effect.cause()),
                turn.value().expires() && !left.expires());
    dropSwap();
    swap =
        new Ask.Swap(
            change.stamp(),
            turn.name(),
            endsReservation,
            effect.outcome(),
            after,
            effect.result(),
            change.cause(),
            effect.intents(),
            foundAlive);
    cause = effect.cause();
    router.send(write, turn.owner, false);
    if (write.step() == Step.SENT) {
      turn.sent(write, left, endsReservation);
    }
  }
}
