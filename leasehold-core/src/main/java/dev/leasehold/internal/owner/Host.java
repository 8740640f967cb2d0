package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.cluster.Peers;
import dev.leasehold.internal.copy.CopyGrants;
import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Alarms;
import dev.leasehold.internal.key.Arrival;
import dev.leasehold.internal.key.Committer;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.key.Reservation;
import dev.leasehold.internal.key.Taking;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.TurnGuard;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.placement.ColdKeys;
import dev.leasehold.internal.placement.Evictor;
import dev.leasehold.internal.placement.Markets;
import dev.leasehold.internal.placement.Meetings;
import dev.leasehold.internal.placement.Mover;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.timer.TimerChanges;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.txn.Lender;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The owning half of a member: it takes the calls for the keys that it has, from other members and
 * from its own callers alike.
 *
 * <p>Only reads depend on the lease. A write is safe without it, since the store accepts a commit
 * only at the key's present epoch, so an owner goes on writing while the coordinator is away.
 */
public final class Host implements Directory.Listener {
  public final OwnedKeys keys;
  public final Ownership ownership;
  public final Lender lender;
  public final Mover mover;
  public final Markets markets;
  public final Meetings meetings;
  public final Evictor evictor;
  public final ColdKeys coldKeys;
  public final CopyGrants copyGrants;
  public final Alarms alarms;
  public final Inspector inspector;
  public final TimerChanges timers;

  private final Context context;
  private final Hints hints;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Procedures procedures;
  private final Dispatcher dispatcher;
  private final Reservations reservations;
  private final Committer committer;
  private final Recorder recorder;
  private final SeriesWriter seriesWriter;

  private final Arrivals arrivals;

  private boolean leaving;

  public Host(
      Context context,
      OwnedKeys keys,
      Peers peers,
      Hints hints,
      SideThread sideThread,
      TurnGuard turnGuard,
      Borrower.Requests loans,
      DueValues.Removals removals) {
    this.context = context;
    this.keys = keys;
    this.hints = hints;
    Budgets budgets = new Budgets(context);
    alarms = new Alarms(context);
    keys.ringOnChange(alarms);
    agenda = new Agenda(context, keys);
    jobs = new Jobs(context, keys, agenda, peers);
    arrivals = new Arrivals(context, jobs.followers);
    ownership = new Ownership(context, keys, agenda, jobs, peers, hints, budgets, alarms);

    lender = new Lender(context, keys, agenda, ownership, peers);
    mover = new Mover(context, keys, agenda, ownership);
    markets = new Markets(context, keys, mover, hints);
    meetings = new Meetings(context, keys, agenda, mover, markets, hints);
    evictor = new Evictor(context, keys, ownership, alarms);
    coldKeys = new ColdKeys(context, keys, ownership, hints);
    copyGrants = new CopyGrants(context, keys, agenda, mover::gather);
    inspector = new Inspector(context, keys, agenda, ownership, this::whenUnseen);
    procedures = new Procedures(context.settings.procedures(), keys);
    recorder = new Recorder(context);
    timers = new TimerChanges(context);
    committer = new Committer(context, keys, agenda, jobs, ownership, budgets, recorder);
    Repeats repeats =
        new Repeats(context, jobs, committer, mover, ownership.doubted, agenda.restedNames);
    Effects effects = new Effects(recorder, timers);
    Writer writer =
        new Writer(
            context,
            agenda,
            jobs,
            procedures,
            committer,
            sideThread,
            turnGuard,
            repeats,
            meetings,
            effects,
            timers,
            new DueValues(context.env.clock(), removals));
    seriesWriter =
        new SeriesWriter(
            context,
            agenda,
            jobs,
            procedures,
            committer,
            sideThread,
            turnGuard,
            repeats,
            meetings,
            recorder,
            effects,
            writer,
            inspector,
            (call, entry) ->
                account(call.from, call.forward, entry, call.isLocal, context.recentNanos()));
    reservations = new Reservations(context, agenda, jobs, writer);
    dispatcher =
        new Dispatcher(
            context,
            hints,
            agenda,
            jobs,
            ownership,
            committer,
            lender,
            new Borrower(jobs, loans),
            writer,
            reservations,
            evictor,
            coldKeys,
            copyGrants,
            alarms);
    jobs.onMiss(meetings::missed);
    jobs.onAnswer(inspector::answered);
    agenda.onRest(evictor::rested);
    agenda.onTimeout(this::timeOut);
  }

  /** Takes a call from another member. */
  public void receive(Peer from, PeerMessage.Forward forward, long nowNanos) {
    if (from.isNew(forward.fromMember(), forward.sequence())) {
      receive(from.address, forward, false, nowNanos);
    }
  }

  /** See {@link Jobs#spentOn}. */
  public Spent spentOn(long call) {
    return jobs.spentOn(call);
  }

  /** Takes a call from this member. */
  public void receive(PeerMessage.Forward forward, long nowNanos) {
    receive(context.env.self(), forward, true, nowNanos);
  }

  private void receive(Address from, PeerMessage.Forward forward, boolean local, long nowNanos) {
    Entry entry = forward.ask().reads() ? keys.get(forward.key()) : null;
    if (entry != null && showsAtOnce(from, forward, entry, local, nowNanos)) {
      return;
    }
    Arrival call = new Arrival(context, from, forward, local);
    if (forward.ask().reads()
        || (!(forward.ask() instanceof Ask.Run) && !arrivals.hasAnyBefore(call))) {
      admit(call);
    } else {
      arrivals.add(call);
      if (local) {
        takeArrivals();
      }
    }
  }

  /** Takes the calls that wait for the end of the turn, and returns whether there were any. */
  public boolean takeArrivals() {
    boolean any = false;
    for (Arrival call = arrivals.next(); call != null; call = arrivals.next()) {
      any = true;
      if (call.isAnswered()
          || (takesCall(call.forward, call.isLocal) && seriesWriter.takes(call))) {
        continue;
      }
      admit(call);
      if (call.forward.ask() instanceof Ask.Run && !arrivals.isEmpty()) {
        // If it stayed in its key's queue, all that come for that key would have to join it there.
        dispatcher.advance();
      }
    }
    return any;
  }

  /** Answers a read of a value that may be shown, which needs no job and no room. */
  private boolean showsAtOnce(
      Address from, PeerMessage.Forward forward, Entry entry, boolean local, long nowNanos) {
    Value value = takesCall(forward, local) ? entry.peek(context.env.clock()) : null;
    if (value == null) {
      return false;
    } else if (!alarms.admits(from, forward, value)) {
      context.respond(from, forward.call(), Result.Plain.OVERLOADED);
      return true;
    }
    account(from, forward, entry, local, nowNanos);
    context.respond(from, forward.call(), new Result.Found(value));
    if (forward.ask() == Ask.Plain.WATCH) {
      alarms.shown(from, forward);
    } else if (!local) {
      copyGrants.read(from, forward.key(), entry, nowNanos);
    }
    return true;
  }

  /** Makes a job of a call, unless it must be turned away. */
  private void admit(Arrival call) {
    Address from = call.from;
    PeerMessage.Forward forward = call.forward;
    boolean local = call.isLocal;
    long nowNanos = context.recentNanos();
    OwnedTable table = keys.table(forward.key().table());
    Entry entry = table.entries.get(forward.key().name());
    Ask ask = forward.ask();
    Result result = screen(from, forward, entry, local, nowNanos);
    if (result == null && call.expiresNanos <= nowNanos) {
      result = Result.Plain.EXPIRED;
    }
    if (result == null && entry != null) {
      result = ownership.unowned.called(entry, ask, local);
    }
    if (result == null && entry != null) {
      account(from, forward, entry, local, nowNanos);
    }
    if (result == Result.Plain.NO_PROCEDURE && entry != null && !local) {
      mover.lacksProcedure(entry, from, forward, nowNanos);
    }
    // A transaction becomes a job even so, which gives back the loans that came with it.
    // Those sent to an earlier member are left to time out, since it may have used them.
    if (result != null && !call.hasJob() && !(ask instanceof Ask.Run && isFor(forward))) {
      context.respond(from, forward.call(), result);
      return;
    }
    Job job = jobs.admit(call, table);
    if (result != null) {
      jobs.answer(job, result);
      return;
    }
    if (job.isTransaction()
        && Budgets.isLarge(bytesToGather(job))
        && Budgets.isLarge(bytesToGather(job, each -> each.likelyBytesUnlessProbe(nowNanos)))) {
      jobs.startWithRoom(job, this::bytesToGather, later -> start(later, later.entry()));
    } else {
      start(job, entry);
    }
    jobs.expireIfWaiting(job);
  }

  /** Returns the likely size of the values that a transaction will add to those in use here. */
  private long bytesToGather(Job job) {
    return bytesToGather(job, OwnedTable::likelyBytes);
  }

  private long bytesToGather(Job job, ToIntFunction<OwnedTable> valueBytes) {
    Entry entry = job.entry();
    boolean inUse = entry != null && entry.loaded() && entry.state() != null;
    long bytes = inUse || job.borrowsAll() ? 0 : valueBytes.applyAsInt(job.table);
    for (Key key : job.missingLoans()) {
      bytes += valueBytes.applyAsInt(keys.table(key.table()));
    }
    return bytes;
  }

  private void start(Job job, @Nullable Entry entry) {
    Ask ask = job.ask();
    if (job.isTransaction()) {
      job.gathering().neededKeys().forEach(recorder::expect);
      takeForMarket(job);
    } else if (entry == null || ask.writes()) {
      recorder.expect(job.key());
    }
    if (entry == null && job.entry() == null && !job.borrowsAll() && context.joined()) {
      if (ask.borrows() || (context.isSelf(job.from) && ask.writes())) {
        boolean listedHere = job.forward.confirmed() && !context.isSelf(job.from);
        ownership.unowned.start(job.key(), job.table, hints.takeMissed(job.key()) || listedHere);
      } else {
        coldKeys.usedAgain(job.key(), job.table);
        Entry taken = ownership.take(job.key(), null).entry;
        if (ask == Ask.Plain.WATCH) {
          // With no credit, it is parked as soon as it has been read.
          taken.spendCredit();
        }
      }
    }
    dispatcher.submit(job, entry != null ? entry : job.entry());
  }

  /** Takes the free keys of a transaction in a market, where they would otherwise be borrowed. */
  private void takeForMarket(Job job) {
    List<Key> needed = job.gathering().neededKeys();
    for (int i = 0; i < needed.size() && !job.borrowsAll(); i++) {
      Key key = needed.get(i);
      if (markets.gathers(key, job.arrivedNanos) && keys.get(key) == null && hints.uses(key) < 0) {
        take(key, null);
      }
    }
  }

  private boolean isFor(PeerMessage.Forward forward) {
    return context.joined() && forward.toMember() == context.self().id();
  }

  private boolean takesCall(PeerMessage.Forward forward, boolean local) {
    return isFor(forward) && (local || !leaving);
  }

  /** Returns why a call cannot be taken here, or null if it can. */
  private @Nullable Result screen(
      Address from,
      PeerMessage.Forward forward,
      @Nullable Entry entry,
      boolean local,
      long nowNanos) {
    if (!takesCall(forward, local)) {
      return Result.Plain.GONE;
    }
    if (entry == null && forward.ask() == Ask.Plain.RELEASE) {
      return Result.Plain.OK;
    }
    // A watch must not decide where a key lives, so the first member that uses the key gets it.
    if (entry == null
        && !local
        && forward.wantsKey()
        && forward.ask() != Ask.Plain.WATCH
        && context.hearsCoordinator(nowNanos)) {
      Member caller = new Member(forward.fromMember(), from);
      if (ownership.handOverParked(forward.key(), caller)) {
        return new Result.Redirect(caller, false, false);
      }
    }
    Member rescuer = entry == null ? ownership.rescuerOf(forward.key()) : null;
    if (rescuer != null) {
      // It is confirmed, since the rescuer may have passed the key on, and then asks the directory.
      return new Result.Redirect(rescuer, true, false);
    }
    // The directory may name this member for a grant whose reply was lost. Taking the key heals
    // that.
    boolean elsewhere = entry == null || (!local && waitsForSilentOwner(entry));
    // A borrower first asks its transaction's caller, whose key it is likely to become.
    boolean looksUp =
        entry == null
            && (forward.ask().borrows() || isForMarket(forward, nowNanos))
            && hints.uses(forward.key()) < 0;
    if (elsewhere && !forward.confirmed() && !looksUp) {
      return new Result.Redirect(hints.use(forward.key()), false, false);
    }
    if (!local && (entry == null || entry.epoch() == 0) && !context.hearsCoordinator(nowNanos)) {
      return new Result.Redirect(null, false, false);
    }
    if (forward.ask() instanceof Ask.Run run && !procedures.canRun(run)) {
      return Result.Plain.NO_PROCEDURE;
    }
    return hasRoom(forward, entry, local) ? null : Result.Plain.OVERLOADED;
  }

  private boolean isForMarket(PeerMessage.Forward forward, long nowNanos) {
    return forward.ask() instanceof Ask.Run run
        && run.keys().size() > 1
        && markets.gathers(forward.key(), nowNanos);
  }

  private boolean hasRoom(PeerMessage.Forward forward, @Nullable Entry entry, boolean local) {
    Key key = forward.key();
    boolean isFull =
        local
            ? forward.ask() instanceof Ask.Write && jobs.isFullOfOwnWrites(key)
            : jobs.isFull(key);
    return !isFull && (entry != null || !agenda.isCrowded(key));
  }

  /**
   * Counts a call towards eviction and moves. A loan or a swap is part of one that was counted, and
   * a watch neither moves a key nor keeps it.
   */
  private void account(
      Address from, PeerMessage.Forward forward, Entry entry, boolean local, long nowNanos) {
    Ask ask = forward.ask();
    inspector.called(forward.key(), local);
    if (entry.traffic != null && (ask instanceof Ask.Write || ask.borrows())) {
      entry.traffic.written(context.settings.readsBeforeCopies(), nowNanos);
      if (ask.borrows() || (ask instanceof Ask.Run run && run.keys().size() > 1)) {
        entry.traffic.askedByTransaction();
      }
    }
    if (!local) {
      context.count(Counters.Counter.SERVED);
    }
    if (ask == Ask.Plain.WATCH) {
      return;
    }
    if (ask.borrows() || (ask instanceof Ask.Swap swap && swap.after() != 0)) {
      entry.addCredit(1);
    } else if (local) {
      entry.calledLocally();
    } else {
      mover.called(entry, from, forward, nowNanos);
    }
  }

  public void receive(PeerMessage.Offer offer) {
    if (member() != 0) {
      ownership.offered(offer);
    }
  }

  public void receive(PeerMessage.WantedBack wanted) {
    arrivals.afterOthers(() -> jobs.loans.wantedBack(wanted));
  }

  public void receive(PeerMessage.KeepReserved keep, long nowNanos) {
    Entry entry = keys.get(keep.key());
    KeyState state = entry == null ? null : entry.state();
    Reservation reservation = state == null ? null : state.reservation();
    if (reservation != null && reservation.member() == keep.member()) {
      reservation.extend(nowNanos);
    }
  }

  public void receive(PeerMessage.TurnOver over) {
    arrivals.afterOthers(() -> endTurnOf(over));
  }

  private void endTurnOf(PeerMessage.TurnOver over) {
    Entry entry = keys.get(over.key());
    KeyState state = entry == null ? null : entry.state();
    if (state != null) {
      reservations.turnIsOver(over.request(), state);
    }
  }

  public void receive(PeerMessage.Settled settled) {
    Entry entry = keys.get(settled.key());
    if (entry != null && entry.loaded()) {
      agenda.settle(settled.key(), entry, settled.id());
    }
  }

  /** Returns the id under which this member takes others' calls, or 0 if it takes none. */
  public long member() {
    return context.joined() && !leaving ? context.self().id() : 0;
  }

  public static boolean waitsForSilentOwner(Entry entry) {
    KeyState state = entry.state();
    Taking taking = state == null ? null : state.taking();
    return taking != null && taking.silentOwner() != null;
  }

  /** Starts to take a key if nobody has it, or once {@code silentOwner} has lost it. */
  public void take(Key key, @Nullable Member silentOwner) {
    if (keys.get(key) == null && !agenda.isCrowded(key) && ownership.rescuerOf(key) == null) {
      ownership.take(key, silentOwner);
    }
  }

  /**
   * Whether this member could serve a key, and the calls like this one that others make on it. Once
   * the call is overdue it need only reach the store, since the owner may not. The same goes for a
   * loan, which moves no key that its owner can serve.
   */
  public boolean wantsKey(Key key, Ask ask, boolean overdue, long nowNanos) {
    if (leaving) {
      return false;
    } else if (mover.canTake(key, nowNanos)) {
      return overdue || !(ask instanceof Ask.Run run && !procedures.canRun(run));
    }
    // A read needs no owner. For any other call, the shard is probed before that is overdue.
    return !ask.reads() && mover.canRescue(key, nowNanos) && (overdue || ask.borrows());
  }

  @Override
  public void recalled(Key key, long epoch) {
    whenUnseen(key, () -> ownership.recalled(key, epoch, Reason.RECALLED));
  }

  /** Runs an action once no other member shows a value on the strength of this key's tenure. */
  private void whenUnseen(Key key, Runnable action) {
    if (!lender.defers(key, () -> whenUnseen(key, action))) {
      copyGrants.whenUnshared(key, action);
    }
  }

  @Override
  public void crowded(int count) {
    evictor.shed(count);
  }

  /** Turns other members' new calls away. */
  public void leave() {
    leaving = true;
  }

  /** Runs what is due, and returns whether there was anything. */
  public boolean advance() {
    boolean any = dispatcher.advance();
    return takeArrivals() || any;
  }

  /** Sends the turn's commits, and evicts if memory is short. */
  public void endTurn(long nowNanos) {
    committer.sendDue();
    arrivals.endTurn();
    if (dispatcher.hasWorkDue() || !arrivals.isEmpty()) {
      // What waited for a batch to be sent runs in a turn of its own, while that commit is out.
      context.env.execute(() -> {});
    }
    evictor.endTurn(nowNanos);
  }

  private void timeOut(KeyState state, long nowNanos) {
    dispatcher.timeOut(state, nowNanos);
    copyGrants.timeOut(state, nowNanos);
    lender.timeOut(state, nowNanos);
    if (state.phase() != Phase.GONE) {
      committer.timeOut(state, nowNanos);
    }
    if (state.phase() != Phase.GONE) {
      mover.timeOut(state, nowNanos);
    }
    if (state.phase() != Phase.GONE) {
      ownership.timeOut(state, nowNanos);
    }
  }

  /** See {@link Jobs#withdraw}. */
  public boolean withdraw(long call) {
    return jobs.withdraw(call);
  }

  public boolean hasJobs() {
    return !jobs.isEmpty() || !arrivals.isEmpty();
  }
}
