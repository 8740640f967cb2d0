package dev.leasehold.internal.owner;

import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Arrival;
import dev.leasehold.internal.key.CommitSize;
import dev.leasehold.internal.key.Committer;
import dev.leasehold.internal.key.Draft;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Series;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Invocation;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.TurnGuard;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.placement.Meetings;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the procedures that need no {@link Job}, since they wait for nothing but a commit that their
 * caller already waits for. They join that job's {@link Series}.
 *
 * <p>It never turns a call away. In any doubt it leaves the call to the {@link Dispatcher} and the
 * {@link Writer}, which know every case. See journal/calls/batches.md.
 */
final class SeriesWriter {
  /** Counts a call on its key towards eviction and moves. */
  @FunctionalInterface
  interface Accounts {
    void count(Arrival call, Entry entry);
  }

  private final Context context;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Procedures procedures;
  private final Committer committer;
  private final SideThread sideThread;
  private final TurnGuard turnGuard;
  private final Repeats repeats;
  private final Meetings meetings;
  private final Recorder recorder;
  private final Effects effects;
  private final Writer writer;
  private final Inspector inspector;
  private final Accounts accounts;

  SeriesWriter(
      Context context,
      Agenda agenda,
      Jobs jobs,
      Procedures procedures,
      Committer committer,
      SideThread sideThread,
      TurnGuard turnGuard,
      Repeats repeats,
      Meetings meetings,
      Recorder recorder,
      Effects effects,
      Writer writer,
      Inspector inspector,
      Accounts accounts) {
    this.context = context;
    this.agenda = agenda;
    this.jobs = jobs;
    this.procedures = procedures;
    this.committer = committer;
    this.sideThread = sideThread;
    this.turnGuard = turnGuard;
    this.repeats = repeats;
    this.meetings = meetings;
    this.recorder = recorder;
    this.effects = effects;
    this.writer = writer;
    this.inspector = inspector;
    this.accounts = accounts;
  }

  /** Runs a call, or has it follow an earlier one. Returns false if it needs a job instead. */
  boolean takes(Arrival call) {
    if (!(call.forward.ask() instanceof Ask.Run run) || !isOrdinary(call, run)) {
      return false;
    }
    Procedures.Bound procedure = procedures.bind(run);
    List<Entry> entries = procedure == null ? null : freeEntries(call.forward, run, procedure);
    if (procedure == null || entries == null) {
      return false;
    } else if (jobs.mayRunAtOnce(call.forward, entries)) {
      if (!run.loans().isEmpty()) {
        jobs.loans.openFor(call, run.loans());
      }
      return runs(call, run, procedure, open(run, procedure, entries));
    }
    // Only a job can give a loan back when its lender wants it.
    Job awaited = run.loans().isEmpty() ? jobs.awaitedBy(call.forward) : null;
    // One that needs a look-up makes it while it waits.
    return awaited != null
        && (!run.stamp().supplied()
            || !repeats.wouldLookUp(
                run.stamp(), draftsOf(call, run, open(run, procedure, entries))))
        && jobs.followers.add(call, awaited);
  }

  private boolean isOrdinary(Arrival call, Ask.Run run) {
    return !call.hasJob()
        && !call.forward.retry()
        && run.logic() == null
        && run.stamp().timer() == null
        && !run.stamp().isFromRecord()
        && context.recentNanos() < call.expiresNanos
        && context.recentSteadyMillis() < call.forward.startByMillis()
        && !context.env.inline()
        && !sideThread.hasLeftAnyBehind()
        && jobs.hasRoomOnEveryShard();
  }

  /**
   * Returns the entries of a call's keys that it has not brought, in its order, or null if it would
   * wait for any but a batch.
   */
  private static @Nullable List<Entry> freeEntries(
      Forward forward, Ask.Run run, Procedures.Bound procedure) {
    List<Entry> entries = new ArrayList<>(run.keys().size());
    for (int i = 0; i < run.keys().size(); i++) {
      Key key = run.keys().get(i);
      if (isLent(run, i, entries.size())) {
        continue;
      }
      Entry entry = procedure.table(i).entries.get(key.name());
      if (entry == null
          || !(entry.takesWriteAtOnce(key.equals(forward.key())) || entry.awaitsRoomInBatch())) {
        return null;
      }
      entries.add(entry);
    }
    return entries.size() + run.loans().size() == run.keys().size() ? entries : null;
  }

  /** Whether the next loan is of this key. A caller lends keys in the order of the call's. */
  private static boolean isLent(Ask.Run run, int cell, int ownedBefore) {
    int next = cell - ownedBefore;
    return next < run.loans().size() && run.loans().get(next).key().equals(run.keys().get(cell));
  }

  private List<KeyState> open(Ask.Run run, Procedures.Bound procedure, List<Entry> entries) {
    List<KeyState> states = new ArrayList<>(entries.size());
    for (int i = 0; i < run.keys().size(); i++) {
      if (isLent(run, i, states.size())) {
        recorder.expect(run.keys().get(i));
        continue;
      }
      Entry entry = entries.get(states.size());
      KeyState state = entry.state();
      if (state == null || state.open() == null) {
        recorder.expect(run.keys().get(i));
        state = agenda.open(run.keys().get(i), procedure.table(i), entry);
      }
      states.add(state);
    }
    return states;
  }

  private static List<Draft> draftsOf(Arrival call, Ask.Run run, List<KeyState> states) {
    List<Draft> drafts = new ArrayList<>(run.keys().size());
    for (int i = 0, owned = 0; i < run.keys().size(); i++) {
      drafts.add(
          isLent(run, i, owned) ? call.loans().get(i - owned).draft : states.get(owned++).draft());
    }
    return drafts;
  }

  private static KeyState leadOf(Arrival call, List<KeyState> states) {
    int at = 0;
    while (at < states.size() - 1 && !states.get(at).key.equals(call.forward.key())) {
      at++;
    }
    return states.get(at);
  }

  private boolean runs(
      Arrival call, Ask.Run run, Procedures.Bound procedure, List<KeyState> states) {
    KeyState lead = leadOf(call, states);
    List<Draft> drafts = draftsOf(call, run, states);
    Job series = committer.seriesFor(call, drafts, lead);
    if (series == null || !repeats.isFirstRunAtOnce(run.stamp(), drafts)) {
      return false;
    }
    List<Value> values = new ArrayList<>(drafts.size());
    for (int i = 0; i < drafts.size(); i++) {
      values.add(drafts.get(i).value);
    }
    if (Budgets.isLarge(Effect.bytesOf(values) + run.argument().size())) {
      return false;
    }

    Logic logic = procedure.logic(run, call.isLocal);
    Supplier<Effect> code =
        () -> Effect.of(logic, run.keys(), procedure.codecs, values, context.env.clock());
    long beganNanos = context.recentNanos();
    Effect effect = turnGuard.run(code, () -> setAside(call, lead, logic, drafts, values, code));
    long ranNanos = context.lap() - beganNanos;
    if (effect.cause() != null
        || effect.result().size() > Series.MOST_RESULT_BYTES
        || ranNanos >= Spent.LEAST_NANOS
        || CommitSize.mayFillMessage(CommitSize.mostFor(drafts, effect))
        || (states.size() == 1 && lead.open() == null && !suitsAPool(effect))
        || effects.refusalOf(run.stamp(), effect) != null) {
      call.ran(values, effect, beganNanos, beganNanos + ranNanos);
      return false;
    }

    accounts.count(call, lead.entry);
    inspector.ran(lead.key, ranNanos);
    long addedBytes = effects.apply(call.forward, beganNanos, drafts, effect, run.stamp());
    for (int i = 0; i < states.size(); i++) {
      states.get(i).overwritten();
    }
    if (drafts.size() > 1) {
      meetings.ran(call.from, call.forward, lead, states, call.loans());
    }
    committer.add(series, call, states, effect, addedBytes);
    return true;
  }

  /** A write that has grown large, or that changes timers, is better off in its own commit. */
  private static boolean suitsAPool(Effect effect) {
    return !Budgets.isLarge(Effect.bytesOf(effect.values()))
        && (effect.intents().isEmpty()
            || effect.intents().stream().allMatch(Intent.Emit.class::isInstance));
  }

  /** Gives a call whose function has lost the turn the job that it then needs. */
  private SideThread.Run setAside(
      Arrival call,
      KeyState lead,
      Logic logic,
      List<Draft> drafts,
      List<Value> values,
      Supplier<Effect> code) {
    Ask.Run run = (Ask.Run) call.forward.ask();
    Job job = jobs.admit(call, lead.table);
    if (job.isTransaction()) {
      jobs.partners.find(job);
    }
    job.runsOn(drafts);
    Invocation invocation =
        Invocation.of(logic.function(), run.keys(), run.argument(), run.stamp());
    return writer.setAside(job, lead, invocation, values, code);
  }
}
