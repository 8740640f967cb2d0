package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * The owner's half of a member: it takes the calls for the keys that it has, from other members and
 * from its own callers alike.
 *
 * <p>Only reads depend on the lease. A write is safe without it, since the store accepts a commit
 * only at the key's present epoch, so an owner goes on writing while the coordinator is away.
 */
public final class Host {
  /** A larger value is not lent ahead, since it is sent again with each redirect. */
  private static final int MAX_LENT_AHEAD_BYTES = 64 << 10;

  /** A shard holds claims back in a mass takeover, and goes on answering reads. */
  private static final long CLAIM_PATIENCE_NANOS = 150 * Timing.MILLISECOND_NANOS;

  public final Inspector inspector;

  private final Context context;
  private final Entries entries;
  private final Agenda agenda = new Agenda();
  private final Jobs jobs;
  private final Ownership ownership;
  private final Lender lender;
  private final Procedures procedures;
  private final Dispatcher dispatcher;
  private final Mover mover;
  private final Evictor evictor;
  private boolean leaving;

  public Host(Context context, Entries entries, Borrower borrower) {
    this.context = context;
    this.entries = entries;
    jobs = new Jobs(context, agenda);
    ownership = new Ownership(context, entries, agenda, jobs);
    lender = new Lender(context, entries, agenda, ownership);
    procedures = new Procedures(context.settings.procedures(), entries);
    dispatcher =
        new Dispatcher(context, entries, agenda, jobs, ownership, procedures, lender, borrower);
    mover = new Mover(context, entries, agenda, ownership);
    evictor = new Evictor(context, entries, ownership);
    inspector = new Inspector(context, entries, agenda, ownership);
  }

  public void receive(Address from, PeerMessage.Forward forward) {
    boolean local = context.isSelf(from);
    Ask ask = forward.ask();
    if (!local && !context.peers.isNew(from, forward.fromMember(), forward.sequence())) {
      return;
    }
    Entry entry = entries.get(forward.key());
    Result result = screen(forward, entry, local);
    if (result == null && entry != null) {
      account(from, forward, entry, local);
      Value value = ask == Ask.Plain.READ ? entry.peek(context.env.clock()) : null;
      result = value == null ? null : new Result.Found(value);
    }
    if (result == Result.Plain.NO_PROCEDURE && entry != null && !local) {
      mover.lacksProcedure(entry, new Member(forward.fromMember(), from), forward.wantsKey());
    }
    if (result != null && !(ask instanceof Ask.Run)) {
      context.send(from, new PeerMessage.Response(forward.call(), result));
      return;
    }
    Job job = new Job(from, forward, context.now());
    jobs.admit(job);
    if (ask instanceof Ask.Run run) {
      run.loans().forEach(loan -> jobs.addLoan(job, new Borrowed(from, loan)));
    }
    if (result != null) {
      jobs.answer(job, result);
      return;
    }
    if (entry == null && !job.borrowsAll()) {
      ownership.take(forward.key(), 0, null).entry.addCredit(1);
    }
    dispatcher.submit(job);
  }

  /** Returns why a call cannot be taken here, or null if it can. */
  private @Nullable Result screen(
      PeerMessage.Forward forward, @Nullable Entry entry, boolean local) {
    if (forward.toMember() != member()
        && !(local && context.joined() && forward.toMember() == context.self().id())) {
      return Result.Plain.GONE;
    }
    if (entry == null && forward.ask() == Ask.Plain.RELEASE) {
      return Result.Plain.OK;
    }
    // The directory may name this member for a grant whose reply was lost. Taking the key heals
    // that.
    boolean elsewhere = entry == null || (!local && waitsForSilentOwner(entry));
    if (elsewhere && !forward.confirmed()) {
      return new Result.Redirect(context.hints.use(forward.key()), false, false);
    }
    if (forward.ask() instanceof Ask.Run run && !procedures.canRun(run)) {
      return Result.Plain.NO_PROCEDURE;
    }
    return (!local && jobs.full()) || (entry == null && crowded()) ? Result.Plain.OVERLOADED : null;
  }

  /**
   * Counts a call towards eviction and moves. A loan or a swap is part of a call that was counted.
   */
  private void account(Address from, PeerMessage.Forward forward, Entry entry, boolean local) {
    Ask ask = forward.ask();
    inspector.called(forward.key(), local);
    if (!local) {
      context.count(Counters.Counter.SERVED);
    }
    if (ask == Ask.Plain.BORROW || (ask instanceof Ask.Swap swap && swap.after() != 0)) {
      entry.addCredit(1);
    } else if (local) {
      entry.calledLocally();
    } else {
      mover.called(entry, from, forward);
    }
  }

  public void receive(PeerMessage.Offer offer) {
    if (member() != 0) {
      ownership.offered(offer);
    }
  }

  public void receive(PeerMessage.LoanEnd end) {
    lender.ended(end);
  }

  public void receive(PeerMessage.Settled settled) {
    Entry entry = entries.get(settled.key());
    if (entry != null && entry.loaded()) {
      agenda.open(settled.key(), entry).draft().ledger.settle(settled.id());
    }
  }

  /** Returns the id under which this member takes others' calls, or 0 if it takes none. */
  public long member() {
    return context.joined() && !leaving ? context.self().id() : 0;
  }

  /** Whether this member has the key, or is taking it. */
  public boolean has(Key key) {
    return entries.get(key) != null;
  }

  public boolean waitsForSilentOwner(Key key) {
    return waitsForSilentOwner(entries.get(key));
  }

  private static boolean waitsForSilentOwner(@Nullable Entry entry) {
    return entry != null && entry.work != null && entry.work.silentOwner != null;
  }

  /** Whether this member has lately sent a claim for the key, which will bring its value. */
  public boolean hasJustClaimed(Key key, long nowNanos) {
    Entry entry = entries.get(key);
    return entry != null
        && entry.epoch != 0
        && !entry.loaded()
        && entry.work != null
        && nowNanos - entry.work.takingSinceNanos < CLAIM_PATIENCE_NANOS;
  }

  public boolean serves(Key key) {
    Entry entry = entries.get(key);
    return entry != null && entry.loaded();
  }

  /** Whether a key that it serves is contended, so that a transaction should come to it. */
  public boolean isContended(Key key) {
    Entry entry = entries.get(key);
    return entry != null && entry.traffic != null && entry.traffic.shared();
  }

  /** Whether a key has jobs, commits or a loan under way. */
  public boolean isBusy(Key key) {
    Entry entry = entries.get(key);
    return entry != null && entry.work != null && !entry.work.idle();
  }

  /** Starts to take a key if nobody has it, or once {@code silentOwner} has lost it. */
  public void take(Key key, @Nullable Member silentOwner) {
    if (!has(key) && !crowded()) {
      ownership.take(key, 0, silentOwner).entry.addCredit(1);
    }
  }

  /** Lends a key to a transaction that is about to be forwarded, if that needs no waiting. */
  public @Nullable Loan lendAhead(Key key, Address borrower) {
    Entry entry = entries.get(key);
    if (entry == null || !entry.loaded()) {
      return null;
    }
    entry.used();
    return isBusy(key) || entry.committed().size() > MAX_LENT_AHEAD_BYTES
        ? null
        : lender.lend(agenda.open(key, entry), borrower);
  }

  /** Whether this member could serve a key, and the calls like this one that others make on it. */
  public boolean wantsKey(Ask ask) {
    return !leaving && mover.healthy() && !(ask instanceof Ask.Run run && !procedures.canRun(run));
  }

  public int load() {
    return mover.load();
  }

  public void recalled(Key key, long epoch) {
    ownership.recalled(key, epoch, Reason.RECALLED);
  }

  /** Hears that a member which was thought silent answers again. */
  public void answered(long member) {
    ownership.answered(member);
  }

  /** Turns other members' new calls away. */
  public void leave() {
    leaving = true;
  }

  public void dropAll() {
    ownership.dropAll();
  }

  /** Ends the jobs that no key knows of. */
  public void dropJobs() {
    jobs.answerAll(Result.Plain.GONE);
  }

  /** Runs what is due, and returns whether there was anything. */
  public boolean advance() {
    return dispatcher.advance();
  }

  /** Sends the turn's commits, and evicts if memory is short. */
  public void endTurn() {
    dispatcher.commit();
    evictor.relieve();
  }

  public void tick(long nowNanos) {
    jobs.tick(nowNanos);
    mover.tick(nowNanos);
    evictor.tick(nowNanos);
    agenda.forEach(
        work -> {
          dispatcher.tick(work, nowNanos);
          lender.tick(work, nowNanos);
          mover.tick(work, nowNanos);
          if (!work.dropped) {
            ownership.tick(work, nowNanos);
          }
        });
  }

  public boolean hasJobs() {
    return !jobs.isEmpty();
  }

  /** Whether anything is waiting for a timer. */
  public boolean busy() {
    return hasJobs() || agenda.size() > 0 || evictor.overCap() || mover.awaitsRound();
  }

  private boolean crowded() {
    return agenda.size() >= 2L * context.settings.maxInFlight();
  }
}
