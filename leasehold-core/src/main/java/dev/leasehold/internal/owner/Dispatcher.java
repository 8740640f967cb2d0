package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.copy.CopyGrants;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Alarms;
import dev.leasehold.internal.key.Batch;
import dev.leasehold.internal.key.Committer;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.key.Transition.Hold;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.placement.ColdKeys;
import dev.leasehold.internal.placement.Evictor;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.txn.Lender;
import dev.leasehold.internal.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes each key's jobs in order, as far as the key's state allows. */
final class Dispatcher {
  private final Context context;
  private final Hints hints;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Ownership ownership;
  private final Committer committer;
  private final Lender lender;
  private final Borrower borrower;
  private final Writer writer;
  private final Evictor evictor;
  private final ColdKeys coldKeys;
  private final CopyGrants copyGrants;
  private final Alarms alarms;
  private final Reservations reservations;

  Dispatcher(
      Context context,
      Hints hints,
      Agenda agenda,
      Jobs jobs,
      Ownership ownership,
      Committer committer,
      Lender lender,
      Borrower borrower,
      Writer writer,
      Reservations reservations,
      Evictor evictor,
      ColdKeys coldKeys,
      CopyGrants copyGrants,
      Alarms alarms) {
    this.alarms = alarms;
    this.copyGrants = copyGrants;
    this.evictor = evictor;
    this.coldKeys = coldKeys;
    this.context = context;
    this.hints = hints;
    this.agenda = agenda;
    this.jobs = jobs;
    this.ownership = ownership;
    this.committer = committer;
    this.lender = lender;
    this.borrower = borrower;
    this.writer = writer;
    this.reservations = reservations;
  }

  /** Puts a job in line, for the first time or after it has been away. */
  void submit(Job job, @Nullable Entry entry) {
    if (!context.joined() || (entry == null && !job.borrowsAll())) {
      jobs.answer(job, new Result.Redirect(hints.use(job.key()), false, false));
    } else if (entry == null || job.borrowsAll()) {
      runOnLoans(job);
    } else if (!runsAtOnce(job, entry)
        && (!entry.loaded()
            || rivalsWhatComputes(job, entry.state())
            || (!writer.looksUpAhead(job, entry.state()) && borrower.gather(job)))) {
      // A key that is only being taken may be elsewhere, so no loan is asked for before it is here.
      enqueue(job, agenda.open(job.key(), job.table, entry));
    }
  }

  /**
   * Starts a procedure if it has all of its keys and no job waits for its own, and returns whether
   * it did. A thread's writes then run in the order in which they came, where the queues of their
   * keys would have each wait for the one before.
   */
  private boolean runsAtOnce(Job job, Entry entry) {
    if (!(job.ask() instanceof Ask.Run)
        || job.holdsItsKey()
        || !entry.takesWriteAtOnce(true)
        || !mayRunInThisTurn(job)) {
      return false;
    }
    KeyState state = agenda.open(job.key(), job.table, entry);
    if (!isReady(job, state) || (job.isTransaction() && !hasOtherKeys(job))) {
      return false;
    }
    job.queuedAt(context.recentNanos());
    runInOrder(job, state);
    return true;
  }

  private boolean hasOtherKeys(Job job) {
    jobs.loans.closeOld(job);
    jobs.partners.find(job);
    for (int i = 0; i < job.partners().size(); i++) {
      if (!job.partners().get(i).takesPassersBy()) {
        return false;
      }
    }
    if (!job.missingLoans().isEmpty()) {
      return false;
    }
    job.gathering().takeTurn();
    return true;
  }

  private void runInOrder(Job job, KeyState state) {
    if (!writer.looksUpEarly(job, state) && jobs.isInOrder(job)) {
      writer.run(job, state);
    }
  }

  /**
   * Whether a job would ask for loans that the run which holds its key has or needs, and so end
   * them. It could not run before that one anyway.
   */
  private boolean rivalsWhatComputes(Job job, @Nullable KeyState state) {
    if (state == null || state.hold() != Hold.COMPUTING || !(job.ask() instanceof Ask.Run run)) {
      return false;
    }
    return run.stamp().id().equals(state.computedFor)
        || job.missingLoans().stream()
            .anyMatch(
                key -> jobs.loans.draft(key) != null && jobs.loans.shareable(key, job) == null);
  }

  private void runOnLoans(Job job) {
    if (!job.wasResumed()) {
      job.queuedAt(context.now());
    }
    jobs.loans.closeOld(job);
    if (!borrower.gather(job) || writer.looksUpEarly(job, null) || !jobs.isInOrder(job)) {
      return;
    }
    if (context.env.inline()) {
      job.enter(Stage.AWAITS_ENGINE);
      context.env.execute(() -> jobs.resume(job));
    } else {
      writer.run(job, null);
    }
  }

  private void enqueue(Job job, KeyState state) {
    long nowNanos = context.recentNanos();
    job.queuedAt(nowNanos);
    if (!lender.needsNoGrant(job)) {
      ownership.wantGrant(state);
    }
    if (job.ask() instanceof Ask.Swap swap
        && swap.after() != 0
        && reservations.takeResult(job, state)) {
      return;
    }
    if (job.holds(state)
        || (job.wasResumed() && (!job.isTransaction() || keepsItsTurn(job, state)))) {
      state.queue.addFirst(job);
    } else if (job.ask().borrows() && lender.refuses(job, state, nowNanos)) {
      jobs.answer(job, Result.Plain.OVERLOADED);
    } else if (isUnhindered(job, state)) {
      start(job, state);
    } else {
      if (job.ask() == Ask.Plain.RESERVE) {
        reservations.dropEarlierRequest(job, state);
      }
      // A hold that it still has is on an entry that has since been dropped.
      jobs.unhold(job);
      if (Lender.isInDemand(state)) {
        jobs.giveBackAfter(job, job.key());
      }
      state.queue.add(job);
      if (job.ask().reads()) {
        agenda.lookBy(state, nowNanos + Tuning.DIRECT_READ_NANOS);
      }
    }
    if (!state.entry.loaded()) {
      // The agenda passes over such a key.
      state.explainQueue();
    }
  }

  /** Whether it is a write to one key which would be the first to leave the queue, and at once. */
  private boolean isUnhindered(Job job, KeyState state) {
    return job.ask() instanceof Ask.Write
        && !job.isTransaction()
        && state.isFree()
        && state.queue.isIdle()
        && state.heir() == null
        && isReady(job, state)
        && mayRunInThisTurn(job);
  }

  private boolean mayRunInThisTurn(Job job) {
    return !context.env.inline() || writer.mayRunInline(job);
  }

  /** One that only waited for its thread's earlier write does not queue again behind borrowers. */
  private static boolean keepsItsTurn(Job job, KeyState state) {
    return job.gathering().turns() > 0 && state.lent() == null && job.missingLoans().isEmpty();
  }

  /** Whether {@link #advance} has anything to look at. */
  boolean hasWorkDue() {
    return jobs.hasResumed() || agenda.hasDue();
  }

  /** Looks at every job and key that is due, and returns whether there was any. */
  boolean advance() {
    boolean any = submitResumed();
    for (KeyState state = agenda.next(); state != null; state = agenda.next()) {
      any = true;
      advance(state);
      submitResumed();
    }
    return any;
  }

  private boolean submitResumed() {
    boolean any = false;
    for (Job job = jobs.nextResumed(); job != null; job = jobs.nextResumed()) {
      any = true;
      if (!job.isAnswered()) {
        job.enter(Stage.ACTIVE);
        submit(job, job.entry());
      }
    }
    return any;
  }

  private void advance(KeyState state) {
    if (state.queue.hasReads()) {
      answerReads(state);
    }
    if (state.hold() == Hold.SHARED && (state.queue.first() != null || state.heir() != null)) {
      copyGrants.revoke(state);
    }
    runQueue(state);
    state.explainQueue();
    lender.askBackIfWanted(state);

    if (state.isIdle()) {
      agenda.rest(state);
    } else if (ownership.forgetIfOnlyWritten(state)) {
      coldKeys.used(state.key, state.table, state.entry.hasValue());
    }
  }

  void timeOut(KeyState state, long nowNanos) {
    reservations.timeOut(state, nowNanos);
    state.queue.prune();
    if (state.queue.hasReads()) {
      agenda.lookAgainAfter(state, nowNanos + Tuning.DIRECT_READ_NANOS);
    }
    agenda.wake(state);
  }

  private void answerReads(KeyState state) {
    Clock clock = context.env.clock();
    Value value = state.entry.peek(clock);
    if (value != null || !state.entry.isLeased(clock)) {
      Result result = value == null ? Result.Plain.NO_LEASE : new Result.Found(value);
      for (Job job : state.queue.takeReads()) {
        if (value != null && !job.isAnswered() && !alarms.admits(job.from, job.forward, value)) {
          jobs.answer(job, Result.Plain.OVERLOADED);
        } else if (value != null && !job.isAnswered()) {
          alarms.shown(job.from, job.forward);
        }
        jobs.answer(job, result);
      }
    }
  }

  private void runQueue(KeyState state) {
    while (state.isFree()) {
      Job job = state.queue.first();
      KeyState.Heir heir = state.heir();
      if (heir != null && isDue(heir, job, state)) {
        if (state.isClean()) {
          ownership.handOver(state, heir.member(), heir.reason());
        }
        return;
      }
      if (job == null || !isReady(job, state)) {
        return;
      }
      if (!mayRunInThisTurn(job)) {
        context.env.execute(() -> agenda.wake(state));
        return;
      }
      state.queue.removeFirst();
      job.enter(Stage.ACTIVE);
      start(job, state);
    }
  }

  /**
   * A move voids the look-ups and the lambdas that are under way, and a lambda's result that has
   * yet to run. If every call moves the key, it would void each try of theirs, so such a move waits
   * for them while the queue goes on.
   */
  private static boolean isDue(KeyState.Heir heir, @Nullable Job next, KeyState state) {
    return (next == null || state.queue.passed() >= heir.afterJobs())
        && !(heir.reason() == Reason.ALWAYS_MOVE
            && (state.queue.hasJobsAway()
                || state.awaitsResult()
                || state.queue.startsWithResult()));
  }

  private boolean isReady(Job job, KeyState state) {
    if (job.stage() == Stage.QUEUED_FOR_RECEIPT) {
      return false;
    }
    if (job.ask() instanceof Ask.Write) {
      Batch open = state.open();
      return (open == null || !open.isFull()) && hasRoomToCommit(state);
    }
    if (job.ask().borrows()) {
      return Lender.canAnswer(job, state);
    }
    return job.ask() == Ask.Plain.RESERVE
        || state.isClean()
        || (job.ask() == Ask.Plain.TAKE && context.isSelf(job.from));
  }

  private boolean hasRoomToCommit(KeyState state) {
    ByteBudget lacking = committer.lacksRoom(state);
    if (lacking != null) {
      agenda.wakeWithin(state, lacking, this::advance);
    }
    return lacking == null;
  }

  private void start(Job job, KeyState state) {
    if (job.isTransaction()) {
      startTransaction(job, state);
      return;
    } else if (job.ask() instanceof Ask.Write) {
      runInOrder(job, state);
      return;
    }
    switch ((Ask.Plain) job.ask()) {
      case RESERVE -> reservations.reserve(job, state);
      case BORROW, TRY_BORROW -> jobs.answer(job, lender.answer(job, state));
      case TAKE -> take(job, state);
      case RELEASE -> {
        evictor.releaseUnwanted(state);
        jobs.answer(job, Result.Plain.OK);
      }
      case READ, WATCH -> throw new IllegalStateException("A read is never queued");
    }
  }

  /** Takes a transaction's turn in the queue of its lead, or of a partner that was busy. */
  private void startTransaction(Job job, KeyState turnAt) {
    job.gathering().takeTurn();
    Entry entry = job.entry();
    KeyState lead = entry == null ? null : entry.state();
    if (lead == null) {
      jobs.resume(job);
      return;
    } else if (lead != turnAt && !lead.takesPassersBy()) {
      queueAt(lead, job);
      return;
    }
    // It keeps its place while it is away for a loan.
    jobs.hold(job, lead);
    jobs.loans.closeOld(job);
    if (!borrower.gather(job) || writer.looksUpEarly(job, lead) || !jobs.isInOrder(job)) {
      return;
    }
    for (int i = 0; i < job.partners().size(); i++) {
      KeyState partner = job.partners().get(i);
      if (partner != turnAt && !partner.takesPassersBy()) {
        queueAt(partner, job);
        return;
      }
    }
    writer.run(job, lead);
  }

  private void queueAt(KeyState state, Job job) {
    jobs.unhold(job);
    jobs.keepLoaded(job);
    if (Lender.isInDemand(state)) {
      jobs.giveBackAfter(job, state.key);
    }
    job.queuedAt(context.now());
    state.queue.add(job);
    agenda.wake(state);
  }

  private void take(Job job, KeyState state) {
    if (context.isSelf(job.from)) {
      // To wait here for the grant would hold up the key's writes, so the caller asks again.
      jobs.answer(job, state.entry.standsIn() ? Result.Plain.NO_LEASE : Result.Plain.OK);
    } else {
      ownership.handOver(state, job.caller(), Reason.PREFERRED);
      jobs.answer(job, new Result.Redirect(job.caller(), false, false));
    }
  }
}
