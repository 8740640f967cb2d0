package dev.leasehold.internal.caller;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Procedure;
import dev.leasehold.RefusedException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Sideline;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A write, in one of three forms. A procedure runs at the owner. A plain value is sent as it is.
 * Code that only this process has runs here, on the value that the owner reserves for it, and
 * commits through the owner on condition that no other write came between. A procedure that the
 * owner lacks falls back to the third form.
 */
public final class WriteOp extends Op {
  /** A call of a procedure. */
  public record Invocation(Procedure<?, ?> procedure, Value argument, List<Key> keys) {}

  private final Stamp stamp;
  private final Completion<Value> completion;
  private final Codec<?> codec;
  private final @Nullable Invocation invocation;

  /** The code to run in this process, if it must run here. */
  private @Nullable Logic logic;

  /** The size of the values that the code brings with it. */
  private int carriedBytes;

  private Ask.@Nullable Swap swap;
  private @Nullable Throwable cause;
  private @Nullable Runnable afterAttempt;
  private boolean turnedRound;
  private boolean erases;

  /** The results of earlier attempts that may have landed. */
  private List<Value> sentInDoubt = List.of();

  private WriteOp(
      Key key,
      Codec<?> codec,
      Stamp stamp,
      Completion<Value> completion,
      @Nullable Invocation invocation) {
    super(key);
    this.codec = codec;
    this.stamp = stamp;
    this.completion = completion;
    this.invocation = invocation;
    inDoubt = stamp.retriesUnknown();
  }

  /** Calls a procedure. The codec is that of its first key's table. */
  public static WriteOp invoking(
      Invocation invocation, Codec<?> codec, Stamp stamp, Completion<Value> completion) {
    return new WriteOp(invocation.keys.get(0), codec, stamp, completion, invocation);
  }

  /** Calls a procedure in this process, whatever the owner has under its name. */
  public static WriteOp invokingHere(
      Invocation invocation, Codec<?> codec, Stamp stamp, Completion<Value> completion) {
    WriteOp op = invoking(invocation, codec, stamp, completion);
    op.runHere(invocation);
    return op;
  }

  private void runHere(Invocation call) {
    logic = Logic.of(call.procedure, call.argument);
    carriedBytes = call.argument.size();
  }

  public static WriteOp erasing(
      Key key, Codec<?> codec, Stamp stamp, Completion<Value> completion) {
    WriteOp op = new WriteOp(key, codec, stamp, completion, null);
    op.erases = true;
    return op;
  }

  public static WriteOp running(
      Key key,
      Codec<?> codec,
      Logic logic,
      int carriedBytes,
      Stamp stamp,
      Completion<Value> completion) {
    WriteOp op = new WriteOp(key, codec, stamp, completion, null);
    op.logic = logic;
    op.carriedBytes = carriedBytes;
    return op;
  }

  public static WriteOp setting(
      Key key, Codec<?> codec, Value value, Stamp stamp, Completion<Value> completion) {
    WriteOp op = new WriteOp(key, codec, stamp, completion, null);
    op.swap = new Ask.Swap(stamp, 0, false, Receipt.Outcome.APPLIED, value, Value.ABSENT);
    return op;
  }

  @Override
  void attempt(Router router) {
    endAttempt();
    if (!router.context.joined()) {
      router.pause(this, Router.TICK_NANOS);
    } else if (invocation != null && invocation.keys.size() > 1) {
      if (logic != null) {
        router.send(this, router.context.self(), true);
      } else {
        key = router.runner.chooseKey(invocation.keys);
        router.route(this);
      }
    } else if (logic != null) {
      ReserveOp.join(router, this);
    } else {
      router.route(this);
    }
  }

  /** A transfer that ran here and could not borrow its other key goes to that one, once. */
  @Override
  void overloaded(Router router) {
    if (invocation == null
        || invocation.keys.size() != 2
        || logic != null
        || turnedRound
        || !router.host.serves(key)) {
      super.overloaded(router);
      return;
    }
    turnedRound = true;
    key = invocation.keys.get(1 - invocation.keys.indexOf(key));
    router.runner.refusedLoan(key);
    router.route(this);
  }

  @Override
  void ended(Router router) {
    endAttempt();
  }

  private void endAttempt() {
    Runnable then = afterAttempt;
    afterAttempt = null;
    if (then != null) {
      then.run();
    }
  }

  @Override
  Ask ask(Router router, Member owner) {
    if (erases) {
      return new Ask.Erase(stamp);
    }
    if (swap != null) {
      return swap;
    }
    Invocation call = Objects.requireNonNull(invocation);
    boolean local = router.context.isSelf(owner.address());
    List<Loan> loans = List.of();
    // A key that is only being looked up here is not worth lending to.
    if (call.keys.size() > 1 && logic == null && (!local || router.host.serves(key))) {
      loans = new ArrayList<>(call.keys.size() - 1);
      for (Key other : call.keys) {
        Loan loan = other.equals(key) ? null : router.host.lendAhead(other, owner.address());
        if (loan != null) {
          loans.add(loan);
        }
      }
    }
    return new Ask.Run(
        stamp, Signature.of(call.procedure), call.argument, call.keys, loans, local ? logic : null);
  }

  /** Whether its code is too slow on this value for the engine's thread. */
  boolean isLargeOn(Value value) {
    return Sideline.takes((long) value.size() + carriedBytes);
  }

  /**
   * Runs the code on a reserved value, sends the outcome to the owner, and returns the new value.
   */
  Value runOn(Router router, Member owner, long lastWrite, Value value, boolean endsReservation) {
    return send(router, owner, lastWrite, effectOn(value).get(), endsReservation);
  }

  /**
   * As {@link #runOn}, but later, and as the last of its reservation. {@code then} runs once this
   * attempt is over.
   */
  void runAsideOn(Router router, Member owner, long lastWrite, Value value, Runnable then) {
    afterAttempt = then;
    router.context.sideline.run(
        effectOn(value),
        () -> !done,
        effect -> {
          if (router.context.joined()) {
            send(router, owner, lastWrite, effect, true);
          } else {
            attempt(router);
          }
        });
  }

  private Supplier<Effect> effectOn(Value value) {
    Logic code = Objects.requireNonNull(logic);
    return () -> Effect.of(code, List.of(codec), List.of(value));
  }

  private Value send(
      Router router, Member owner, long lastWrite, Effect effect, boolean endsReservation) {
    if (inDoubt && swap != null) {
      sentInDoubt = new ArrayList<>(sentInDoubt);
      sentInDoubt.add(swap.result());
    }
    Value after = effect.values().get(0);
    boolean applied = effect.outcome() == Receipt.Outcome.APPLIED;
    swap =
        new Ask.Swap(
            stamp,
            lastWrite,
            endsReservation,
            effect.outcome(),
            applied ? after : Value.ABSENT,
            effect.result());
    cause = effect.cause();
    router.send(this, owner, false);
    return after;
  }

  @Override
  void answered(Router router, Result result) {
    if (result instanceof Result.Done done) {
      finish(router, done.outcome(), done.result(), done.cause());
    } else if (result == Result.Plain.OK && swap != null) {
      finish(router, swap.outcome(), swap.result(), cause);
    } else if (result == Result.Plain.CONFLICT) {
      attempt(router);
    } else if (result == Result.Plain.NO_PROCEDURE && invocation != null) {
      runHere(invocation);
      attempt(router);
    } else if (result == Result.Plain.NO_PROCEDURE && erases) {
      reject(
          router,
          "This store cannot erase " + key + ". If it is being upgraded, finish that first");
    } else if (result == Result.Plain.FORGOTTEN) {
      inDoubt = true;
      router.giveUp(
          this, "The request is too old to tell whether it has run, so it was not run again");
    } else if (Endings.covers(result)) {
      router.end(this);
      Endings.tell(completion, stamp, result, sentInDoubt);
    } else if (result == Result.Plain.TOO_LARGE) {
      reject(
          router,
          "A transaction's values and results may hold at most "
              + Limits.MAX_TRANSACTION_BYTES
              + " bytes");
    } else {
      throw unexpected(result);
    }
  }

  private void finish(
      Router router, Receipt.Outcome outcome, Value result, @Nullable Throwable thrown) {
    router.end(this);
    router.context.count(Counters.Counter.WRITES);
    boolean heard =
        switch (outcome) {
          case APPLIED -> completion.succeed(result);
          case REFUSED -> completion.fail(new RefusedException(Effect.reason(result)));
          case FAILED ->
              completion.fail(
                  new UpdateFailedException(
                      "The write to " + key + " failed: " + Effect.reason(result), thrown));
        };
    // The receipt must stay if another copy may still arrive, or if the caller may ask again.
    if (heard && !inDoubt && !stamp.supplied() && callee != null) {
      router.context.sendWithNextCall(callee.address(), new PeerMessage.Settled(key, stamp.id()));
    }
  }

  /** Ends a write that left no receipt. An earlier copy that is in doubt may have run. */
  private void reject(Router router, String reason) {
    if (inDoubt) {
      router.giveUp(this, reason);
      return;
    }
    router.end(this);
    completion.fail(new UpdateFailedException(reason, null));
  }

  @Override
  void giveUp(String reason) {
    completion.fail(
        inDoubt
            ? new OutcomeUnknownException(reason, stamp.id())
            : new NotAppliedException(reason));
  }
}
