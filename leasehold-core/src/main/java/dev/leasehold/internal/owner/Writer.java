package dev.leasehold.internal.owner;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Borrowed;
import dev.leasehold.internal.key.Committer;
import dev.leasehold.internal.key.Draft;
import dev.leasehold.internal.key.Gathering;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Invocation;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.TurnGuard;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.placement.Meetings;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.timer.TimerChanges;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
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
 * Runs a write on its keys' newest state, unless a receipt shows that it has run before. Refusals
 * and failures commit like any other outcome. That validates what they saw, and leaves a receipt,
 * so that a delayed copy of the request is refused too. Only a failure that its id {@linkplain
 * Stamp#outlives outlives} leaves none.
 */
final class Writer {
  private final Context context;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Procedures procedures;
  private final Committer committer;
  private final SideThread sideThread;
  private final TurnGuard turnGuard;
  private final Repeats repeats;
  private final Meetings meetings;
  private final Effects effects;
  private final TimerChanges timers;
  private final Receivers receivers;
  private final DueValues dueValues;

  Writer(
      Context context,
      Agenda agenda,
      Jobs jobs,
      Procedures procedures,
      Committer committer,
      SideThread sideThread,
      TurnGuard turnGuard,
      Repeats repeats,
      Meetings meetings,
      Effects effects,
      TimerChanges timers,
      DueValues dueValues) {
    this.dueValues = dueValues;
    this.timers = timers;
    this.effects = effects;
    this.context = context;
    this.agenda = agenda;
    this.jobs = jobs;
    this.procedures = procedures;
    this.committer = committer;
    this.sideThread = sideThread;
    this.turnGuard = turnGuard;
    this.repeats = repeats;
    this.meetings = meetings;
    receivers = new Receivers(context, jobs);
  }

  /** Whether a job may start in a turn that a caller's thread takes, which it must not hold up. */
  boolean mayRunInline(Job job) {
    return context.isSelf(job.from)
        && job.ask() != Ask.Plain.RESERVE
        && !(job.ask() instanceof Ask.Run run && !procedures.isProven(run));
  }

  /**
   * Starts the look-up that a job will need, if it must follow another, and returns whether it did.
   * One thread's writes would otherwise wait for the store one after another.
   */
  boolean looksUpEarly(Job job, @Nullable KeyState state) {
    for (int i = 0; i < job.partners().size(); i++) {
      if (!job.partners().get(i).isFree()) {
        return false;
      }
    }
    return job.waitsForEarlier() && startsLookUp(job, state);
  }

  /**
   * Starts the look-up for a new transaction under a caller's id, if all of its keys are here, and
   * returns whether it did. It may have to wait for their next loans, which inherit what it learns.
   */
  boolean looksUpAhead(Job job, @Nullable KeyState state) {
    if (!job.isTransaction() || job.wasResumed() || state == null || !state.isFree()) {
      return false;
    }
    Ask.Run run = (Ask.Run) job.ask();
    if (!run.stamp().supplied()) {
      return false;
    }
    List<Draft> drafts = new ArrayList<>(2);
    for (Key key : run.keys()) {
      Draft draft = key.equals(state.key) ? state.draft() : jobs.loans.draft(key);
      if (draft == null) {
        return false;
      }
      drafts.add(draft);
    }
    return repeats.startsLookUp(job, run.stamp(), drafts, state, context.recentWallMillis());
  }

  /** Starts the look-up that a job needs, if it needs one, and returns whether it did. */
  boolean startsLookUp(Job job, @Nullable KeyState state) {
    Stamp stamp = ((Ask.Write) job.ask()).stamp();
    return job.archived() == null
        && repeats.startsLookUp(job, stamp, drafts(job, state), state, context.recentWallMillis());
  }

  /** Runs a job that has all of its loans. {@code state} is null if it has borrowed every key. */
  void run(Job job, @Nullable KeyState state) {
    Ask.Write write = (Ask.Write) job.ask();
    jobs.weigh(job, state == null ? Value.ABSENT : state.draft().value);
    List<Draft> drafts = drafts(job, state);
    job.runsOn(drafts);
    if (isTooLate(job) || dueValues.goFirst(drafts, job.expiresNanos())) {
      // Its caller sends it again while it has time.
      jobs.answer(job, Result.Plain.EXPIRED);
      return;
    }
    if (!jobs.isChainedToEarlier(job) || !committer.admits(job)) {
      return;
    }
    if (write instanceof Ask.Expire expire) {
      expire(job, expire, Objects.requireNonNull(state));
      return;
    }
    if (!repeats.isFirstRun(job, write.stamp(), drafts, state)) {
      return;
    }
    Stamp.DueTimer timer = write.stamp().timer();
    if (timer != null && timers.isInDoubt(job.key(), timer, drafts.get(0).timers)) {
      job.leavesReceipt(false);
      committer.add(job, Result.Plain.TIMER_IN_DOUBT, 0, state);
    } else if (job.isOversize()) {
      failAsTooLarge(job, drafts, state);
    } else if (write instanceof Ask.Run run) {
      invoke(job, run, drafts, state);
    } else if (write instanceof Ask.Swap swap) {
      swap(job, swap, Objects.requireNonNull(state));
    } else if (write instanceof Ask.Restore restore) {
      restore(job, restore, Objects.requireNonNull(state));
    } else {
      erase(job, Objects.requireNonNull(state));
    }
  }

  /** Once its time to start is over, its caller may make a later write, which it must not undo. */
  private boolean isTooLate(Job job) {
    return context.recentNanos() >= job.expiresNanos()
        || (context.recentSteadyMillis() >= job.forward.startByMillis() && !job.hasKeptItsPlace());
  }

  private void invoke(Job job, Ask.Run run, List<Draft> drafts, @Nullable KeyState state) {
    List<Value> values = new ArrayList<>(drafts.size());
    for (int i = 0; i < drafts.size(); i++) {
      values.add(drafts.get(i).value);
    }
    Effect effect = job.effectOn(values);
    if (effect == null) {
      job.beganNanos = context.recentNanos();
      Procedures.Bound procedure = procedures.bindAgain(run);
      List<Codec<?>> codecs = procedure.codecs;
      Logic logic = procedure.logic(run, context.isSelf(job.from));
      Invocation call = Invocation.of(logic.function(), run.keys(), run.argument(), run.stamp());
      if (sideThread.bars(call)) {
        jobs.answer(job, Result.Plain.FUNCTION_STUCK);
        return;
      }
      // Nothing holds shared loans still meanwhile, so a second run aside could be void as well.
      if (((job.forward.retry() || isLarge(call, values)) && (state != null || !job.hasRunAside()))
          || sideThread.hasLeftBehind(call)) {
        Clock now = context.env.clock().stopped();
        sideThread.run(
            setAside(
                job, state, call, values, () -> Effect.of(logic, run.keys(), codecs, values, now)),
            !job.loans().isEmpty());
        return;
      }
      Supplier<Effect> code =
          () -> Effect.of(logic, run.keys(), codecs, values, context.env.clock());
      long beganNanos = context.recentNanos();
      job.watch.enter(Phase.FUNCTION, beganNanos);
      effect = turnGuard.run(code, () -> setAside(job, state, call, values, code));
      job.ranNanos += context.lap() - beganNanos;
      job.watch.enter(Phase.OWNER_BUSY, context.recentNanos());
    }
    if (effect.cause() instanceof CodecException && !context.isSelf(job.from)) {
      // The caller's build may know what this one cannot read or keep.
      jobs.answer(job, Result.Plain.NO_PROCEDURE);
    } else {
      if (effect.cause() != null && !FieldRefusal.isTentative(effect.cause())) {
        context.troubles.threw(run.procedure().name(), job.key(), Effect.reason(effect.result()));
      }
      Result done = new Result.Done(effect.outcome(), effect.result(), effect.cause());
      job.leavesReceipt(!run.stamp().outlives(effect.cause()));
      record(job, drafts, effect, state, done);
    }
  }

  /**
   * Commits the failure, which an oversize job does with its lead alone. That will do for a
   * caller's name, whose receipt any run that was applied has left on each key. The library's id
   * may have one on any of them, so it gets no outcome.
   */
  private void failAsTooLarge(Job job, List<Draft> drafts, @Nullable KeyState state) {
    if (job.isOversize() && ((Ask.Run) job.ask()).stamp().id().generated()) {
      jobs.answer(job, Result.Plain.TOO_LARGE);
      return;
    }
    // Values that are due were not weighed, so the commit must not carry them.
    Clock clock = context.env.clock();
    List<Value> unchanged =
        drafts.stream()
            .map(draft -> draft.value.isDue(clock) ? Value.ABSENT : draft.value)
            .toList();
    Effect failure = Effect.failed(Effect.TOO_LARGE, unchanged);
    record(job, drafts, failure, state, new Result.Done(failure.outcome(), failure.result(), null));
  }

  private static boolean isLarge(Invocation call, List<Value> values) {
    return SideThread.isLarge(Effect.bytesOf(values) + call.argument().size());
  }

  /**
   * Has a job wait for its code, and returns that run. The job comes back with its effect, which
   * counts only if its keys still have those values.
   */
  SideThread.Run setAside(
      Job job,
      @Nullable KeyState state,
      Invocation call,
      List<Value> inputs,
      Supplier<Effect> code) {
    Stamp stamp = ((Ask.Write) job.ask()).stamp();
    List<KeyState> owned = new ArrayList<>(job.partners());
    if (state != null) {
      owned.add(0, state);
      job.beginAside();
      jobs.hold(job, state);
    }
    Runnable freeKeys =
        () -> {
          owned.forEach(KeyState::endComputing);
          owned.forEach(agenda::wake);
        };
    for (KeyState held : owned) {
      held.compute();
      held.computedFor = stamp.id();
      agenda.wake(held);
    }
    jobs.loans.reserveFor(job);
    jobs.expireIfWaiting(job);
    job.enter(Stage.COMPUTING, freeKeys);
    long beganNanos = context.recentNanos();
    Consumer<Effect> then =
        effect -> {
          job.ranNanos += context.now() - beganNanos;
          freeKeys.run();
          job.ranAside(inputs, effect);
          jobs.resume(job);
        };
    long allowedNanos = 0;
    if (isLarge(call, inputs)) {
      allowedNanos = job.forward.budgetMillis() * Timing.MILLISECOND_NANOS;
      jobs.loans.extendWhileComputing(job, () -> sideThread.hangs(call));
    }
    boolean failsIfHung = job.forward.retry() || stamp.timer() != null;
    return new SideThread.Run(
        call, failsIfHung, allowedNanos, inputs, code, () -> !job.isAnswered(), then);
  }

  private void swap(Job job, Ask.Swap swap, KeyState state) {
    Draft draft = state.draft();
    if (swap.after() != 0 && swap.after() != draft.name) {
      jobs.answer(job, Result.Plain.CONFLICT);
      return;
    }
    Value value = swap.replace(draft.value);

    Effect effect = new Effect(swap.outcome(), List.of(value), swap.result(), null, swap.intents());
    job.leavesReceipt(swap.leavesReceipt());
    record(job, List.of(draft), effect, state, Result.Plain.OK);
  }

  private void restore(Job job, Ask.Restore restore, KeyState state) {
    Draft draft = state.draft();
    boolean asShown = state.isAt(restore.version());
    Value result = asShown ? Puts.YES : Puts.NO;
    List<Value> values = List.of(asShown ? restore.value() : draft.value);
    Effect effect =
        restore.value().isDue(context.env.clock())
            ? Effect.failed(
                "The value's time to live has run out, so restoring it would only delete the key",
                List.of(draft.value))
            : new Effect(Receipt.Outcome.APPLIED, values, result, null);
    record(
        job,
        List.of(draft),
        effect,
        state,
        new Result.Done(effect.outcome(), effect.result(), null));
  }

  private void erase(Job job, KeyState state) {
    if (!context.store().canErase()) {
      jobs.answer(job, Result.Plain.NO_PROCEDURE);
      return;
    }
    Draft draft = state.draft();
    // By this member's clock alone, a life could be above all that follow its loss.
    Clock clock = context.env.clock();
    draft.ledger.erase(clock.historyMillis() - clock.advancedMillis());
    if (context.store().keepsHistory()) {
      draft.records.erase(draft.ledger.life());
    }
    Effect effect = new Effect(Receipt.Outcome.APPLIED, List.of(Value.ABSENT), Value.ABSENT, null);
    Result done = new Result.Done(effect.outcome(), Value.ABSENT, null);
    record(job, List.of(draft), effect, state, done);
  }

  /**
   * It commits even if nothing is due, which shows that the value that it answers with is current.
   */
  private void expire(Job job, Ask.Expire expire, KeyState state) {
    Draft draft = state.draft();
    Value value = draft.value.expiresMillis() <= expire.byMillis() ? Value.ABSENT : draft.value;
    Effect effect = new Effect(Receipt.Outcome.APPLIED, List.of(value), Value.ABSENT, null);
    job.leavesReceipt(false);
    record(job, List.of(draft), effect, state, Result.Plain.OK);
  }

  private void record(
      Job job, List<Draft> drafts, Effect effect, @Nullable KeyState state, Result result) {
    Stamp stamp = ((Ask.Write) job.ask()).stamp();
    Result refusal = effects.refusalOf(stamp, effect);
    if (refusal != null) {
      jobs.answer(job, refusal);
      return;
    }
    if (stamp.timer() != null && !receivers.admit(job, effect.intents())) {
      if (!job.isAnswered()) {
        job.ranAside(List.of(drafts.get(0).value), effect);
      }
      return;
    }
    if (!committer.admits(job, effect)) {
      job.ranAside(drafts.stream().map(draft -> draft.value).toList(), effect);
      return;
    }
    Stamp filed =
        !job.leavesReceipt()
            ? null
            : stamp.isFromRecord() ? repeats.makeRoom(job, stamp, drafts) : stamp;
    long beganNanos = job.ask() instanceof Ask.Run ? job.beganNanos : context.recentNanos();
    long addedBytes = effects.apply(job.forward, beganNanos, drafts, effect, filed);
    if (state != null) {
      state.overwritten();
    }
    for (int i = 0; i < job.partners().size(); i++) {
      job.partners().get(i).overwritten();
    }
    if (state != null && job.isTransaction()) {
      meetings.ran(job.from, job.forward, state, job.partners(), job.loans());
    }
    committer.add(job, result, addedBytes, state);
  }

  /** Returns the job's keys, in its caller's order. */
  private static List<Draft> drafts(Job job, @Nullable KeyState state) {
    if (!job.isTransaction()) {
      return List.of(Objects.requireNonNull(state).draft());
    }
    Gathering gathering = job.gathering();
    List<Key> keys = gathering.neededKeys();
    List<Draft> drafts = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      Borrowed borrowed = gathering.loan(keys.get(i));
      KeyState partner = gathering.partner(keys.get(i));
      KeyState owned = partner != null ? partner : state;
      drafts.add(borrowed != null ? borrowed.draft : Objects.requireNonNull(owned).draft());
    }
    return drafts;
  }
}
