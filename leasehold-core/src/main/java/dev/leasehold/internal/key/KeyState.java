package dev.leasehold.internal.key;

import dev.leasehold.RequestId;
import dev.leasehold.SlowCall;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.key.Transition.Hold;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.key.Transition.Tenure;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What is under way for one key. An idle key has none, which keeps it small.
 *
 * <pre>
 * Acquiring → Claiming → Serving ⇄ Idle        any doubt → Gone, then Acquiring anew
 * Serving has:  tenure   Granted | StandingIn
 *               hold     Free | Reserved | Lent | Computing | Shared
 *               commits  an open batch, a sent one, both or neither
 *               leaving  an heir, or none
 * </pre>
 *
 * <p>Each method that changes the state makes one {@link Transition}, which checks that it is
 * allowed, and that the invariants hold afterwards.
 */
public final class KeyState extends Timer {
  /** A loan that is out. Nobody may claim its key before {@code promisedNanos}. */
  public record Lent(long loan, Member borrower, long sinceNanos, long promisedNanos) {}

  /** Who gets the key, once the queue has passed this many jobs in all. */
  public record Heir(Member member, Reason reason, long afterJobs) {}

  public final Key key;
  public final OwnedTable table;
  public final Entry entry;
  public final JobQueue queue = new JobQueue();

  /** The shard that its work is counted for. */
  public final int shard;

  /** Whether it is on the agenda for this turn. */
  boolean scheduled;

  /** Takes it out of the line for a budget; null if it is in none. */
  @Nullable Runnable leaveLine;

  /** When a borrower last asked for more time. */
  public long loanExtendedNanos = Long.MIN_VALUE;

  /** The request for which it was last held while code ran aside. */
  public @Nullable RequestId computedFor;

  private final Agenda agenda;
  private Phase phase;
  private Tenure tenure;
  private Hold hold = Hold.FREE;
  private @Nullable Taking taking;
  private @Nullable Draft draft;
  private @Nullable Lent lent;
  private @Nullable Sharing sharing;
  private @Nullable Heir heir;
  private boolean justLoaded;

  /** Makes the state of an idle key if there is no {@code taking}, and else of a new one. */
  KeyState(Agenda agenda, Key key, OwnedTable table, Entry entry, @Nullable Taking taking) {
    this.agenda = agenda;
    this.key = key;
    this.table = table;
    this.entry = entry;
    this.taking = taking;
    shard = agenda.shardOf(key);
    phase = taking == null ? Phase.IDLE : Phase.ACQUIRING;
    tenure = taking == null ? Tenure.GRANTED : Tenure.NONE;
    make(taking == null ? Transition.WAKE : Transition.ACQUIRE);
  }

  private void make(Transition step) {
    Transition.Parts needs = step.needs;
    if (phase == Phase.GONE
        || (needs.phase() != null && needs.phase() != phase)
        || (needs.tenure() != null && needs.tenure() != tenure)
        || (needs.hold() != null && needs.hold() != hold)) {
      Invariant.check(false, step + " is not allowed for " + this);
    }
    phase = Objects.requireNonNullElse(step.leaves.phase(), phase);
    tenure = Objects.requireNonNullElse(step.leaves.tenure(), tenure);
    hold = Objects.requireNonNullElse(step.leaves.hold(), hold);
    if (phase != Phase.GONE) {
      checkInvariants();
    }
    agenda.observer.transition(step);
  }

  private void checkInvariants() {
    boolean taken = phase == Phase.SERVING || phase == Phase.IDLE;
    boolean clean = draft == null || draft.isClean();
    Invariant.check(entry.loaded() == taken, "a key has a row exactly while it is served");
    Invariant.check((entry.epoch == 0) == (tenure == Tenure.NONE), "a tenure has an epoch");
    Invariant.check(
        (taking != null) == (!taken || tenure == Tenure.STANDING_IN),
        "a key is being taken until it is served under its own grant");

    Invariant.check(tenure == Tenure.GRANTED || entry.hidden(), "only a granted key is shown");
    Invariant.check(phase == Phase.SERVING || clean, "only a served key commits");
    Invariant.check((hold == Hold.LENT) == (lent != null), "a lent key knows its loan");
    Invariant.check((hold == Hold.SHARED) == (sharing != null), "a shared key knows its readers");
    Invariant.check(
        (lent == null && sharing == null) || clean, "a lent or shared key has no write under way");
    Invariant.check((taken && hold != Hold.LENT) || entry.hidden(), "only its holder shows a key");
  }

  // Taking the key.

  void acquire() {
    make(Transition.ACQUIRE);
  }

  void granted(long epoch) {
    entry.epoch = epoch;
    make(Transition.GRANTED);
  }

  void standIn(long formerEpoch) {
    entry.epoch = formerEpoch;
    make(Transition.STAND_IN);
  }

  void outbid() {
    entry.epoch = 0;
    make(Transition.OUTBID);
  }

  /** A member that stands in goes on waiting for its grant. */
  void loaded() {
    if (tenure == Tenure.GRANTED) {
      taking = null;
    }
    justLoaded = true;
    make(Transition.LOADED);
  }

  // Holds.

  /** Returns when the reservation lapses. */
  public long reserve(long member, long request, long nowNanos, long resultDueNanos) {
    if (entry.reservation == null) {
      entry.reservation = new Reservation();
    }
    entry.reservation.begin(member, request, nowNanos, resultDueNanos);
    make(Transition.RESERVE);
    return entry.reservation.untilNanos();
  }

  /** Tells the jobs that are left in the queue what they wait for. */
  public void explainQueue() {
    if (queue.isEmpty()) {
      return;
    }
    queue.blame(
        switch (hold()) {
          case RESERVED, COMPUTING -> SlowCall.Phase.OTHER_FUNCTION;
          case LENT -> SlowCall.Phase.LOAN;
          case SHARED -> SlowCall.Phase.READ_COPIES;
          case FREE ->
              !entry.loaded() || heir() != null
                  ? SlowCall.Phase.TAKEOVER
                  : SlowCall.Phase.EARLIER_COMMIT;
        });
  }

  public void endReservation(long nowNanos) {
    make(Transition.END_RESERVATION);
    Reservation ended = Objects.requireNonNull(entry.reservation);
    ended.heldNanos += nowNanos - ended.sinceNanos;
    queue.held(Ask.Plain.RESERVE, nowNanos - ended.sinceNanos);
  }

  public void lend(Lent loan) {
    Invariant.check(taking == null || isOnlyWritten(), "no grant is on its way for a lent key");
    entry.hide();
    lent = loan;
    make(Transition.LEND);
  }

  /** Ends the loan. If the borrower has changed the key, what was known of it is void. */
  public void endLoan(boolean changed, long nowNanos) {
    long sinceNanos = lent == null ? 0 : lent.sinceNanos;
    lent = null;
    if (changed) {
      draft = null;
      overwritten();
    }
    make(Transition.END_LOAN);
    queue.held(Ask.Plain.BORROW, nowNanos - sinceNanos);
  }

  public void compute() {
    make(Transition.COMPUTE);
  }

  public void endComputing() {
    if (phase != Phase.GONE) {
      make(Transition.END_COMPUTING);
    }
  }

  public Sharing share() {
    Sharing begun = new Sharing();
    sharing = begun;
    make(Transition.SHARE);
    agenda.countWork(this, -1);
    return begun;
  }

  public void endSharing() {
    sharing = null;
    make(Transition.END_SHARING);
    agenda.countWork(this, 1);
  }

  // Commits.

  /** Notes the batch that has its unsent writes from now on. */
  void openBatch(Batch batch) {
    Invariant.check(phase == Phase.SERVING, "only a served key commits");
    draft().open = batch;
    justLoaded = false;
    make(Transition.OPEN_BATCH);
  }

  void sendBatch() {
    Invariant.check(sent() == null && open() != null, "a key has one commit out at a time");
    draft().sent = open();
    draft().open = null;
    make(Transition.SEND_BATCH);
  }

  void batchLanded() {
    Invariant.check(sent() != null, "only a commit that was sent lands");
    draft().sent = null;
    make(Transition.BATCH_LANDED);
  }

  /** Notes a new value, which voids the lambdas that are running on the one before. */
  public void overwritten() {
    if (entry.reservation != null) {
      entry.reservation.stopAwaiting();
    }
  }

  // Leaving.

  /** Arranges to hand the key over after the jobs that are queued, and the one that is arriving. */
  public void bequeath(Member next, Reason reason) {
    if (heir == null) {
      heir = new Heir(next, reason, queue.passed() + queue.size() + 1);
      make(Transition.BEQUEATH);
    }
    if (reason == Reason.STUCK_STORE) {
      // The queue would not pass.
      heir = new Heir(next, reason, 0);
    }
  }

  void rest() {
    Invariant.check(isIdle(), "a key rests only with nothing under way");
    make(Transition.REST);
  }

  void drop() {
    make(Transition.DROP);
  }

  // Questions, which change nothing.

  public Phase phase() {
    return phase;
  }

  public Tenure tenure() {
    return tenure;
  }

  public Hold hold() {
    return hold;
  }

  public @Nullable Taking taking() {
    return taking;
  }

  public @Nullable Batch open() {
    return draft == null ? null : draft.open;
  }

  public @Nullable Batch sent() {
    return draft == null ? null : draft.sent;
  }

  public @Nullable Lent lent() {
    return lent;
  }

  /** Returns the time before which it must not be given up or fenced, for its borrower's sake. */
  public long promisedNanos() {
    return lent == null ? Long.MIN_VALUE : lent.promisedNanos;
  }

  public @Nullable Reservation reservation() {
    return entry.reservation;
  }

  public @Nullable Sharing sharing() {
    return sharing;
  }

  public @Nullable Heir heir() {
    return heir;
  }

  /** Returns the newest state of a served key. */
  public Draft draft() {
    if (draft == null) {
      draft =
          new Draft(key, entry.committed(), Objects.requireNonNull(entry.ledger), entry.version);
      // Any state that is read from the entry again has the same name, and no other state has.
      draft.name = (entry.epoch * 0x9E3779B97F4A7C15L + entry.version) | Long.MIN_VALUE;
    }
    return draft;
  }

  /** Returns the batch that lands last, or null if the store has all that is known of the key. */
  public @Nullable Batch newest() {
    return open() != null ? open() : sent();
  }

  /** Whether the store has this version of the key, and no write has run since. */
  public boolean isAt(long version) {
    return newest() == null && entry.version == version;
  }

  /**
   * Returns the batch that must land before a receipt of this key's is durable, if any must. Both
   * may have the id, as for a write to another key, and then only the later one is sure to do.
   */
  public @Nullable Batch committing(RequestId id) {
    Batch sent = sent();
    Batch open = open();
    if (open != null && open.answers(id)) {
      return open;
    }
    return sent != null && sent.answers(id) ? sent : null;
  }

  /** Whether nothing has been written since its claim. */
  public boolean wasJustLoaded() {
    return justLoaded;
  }

  boolean hasDraft() {
    return draft != null;
  }

  /** Whether the key is served, and the store has all that is known of it. */
  public boolean isClean() {
    return phase == Phase.SERVING && (draft == null || draft.isClean()) && hold != Hold.LENT;
  }

  /** Whether the key is served, and under no hold. */
  public boolean isFree() {
    return phase == Phase.SERVING && hold == Hold.FREE;
  }

  /**
   * Whether a transaction whose turn has come at another key may write this one now. It passes the
   * writes that are queued here, but nothing that it would void, or keep from finding the key
   * clean.
   */
  public boolean takesPassersBy() {
    Job first = queue.first();
    return isFree()
        && heir == null
        && (first == null || (first.ask() instanceof Ask.Write && !queue.startsWithResult()));
  }

  /** Whether it is still the state of its key, which has neither rested nor gone since. */
  boolean isCurrent() {
    return entry.state == this;
  }

  /** Whether it is {@linkplain UnownedWrites written} with no grant asked for. */
  public boolean isOnlyWritten() {
    return taking != null && !taking.wantsGrant;
  }

  public boolean isIdle() {
    return taking == null && isQuiet();
  }

  boolean isQuiet() {
    return isClean() && hold == Hold.FREE && queue.isIdle() && heir == null && !awaitsResult();
  }

  /** Whether a lambda may be running on its newest state. */
  public boolean awaitsResult() {
    return entry.reservation != null && entry.reservation.resultDueNanos() != 0;
  }

  /** Returns every job that is waiting for this key. */
  public List<Job> jobs() {
    List<Job> jobs = queue.all();
    for (Batch batch : new Batch[] {sent(), open()}) {
      if (batch != null) {
        batch.jobs.stream().filter(this::isKeyOf).forEach(jobs::add);
      }
    }
    return jobs;
  }

  private boolean isKeyOf(Job job) {
    return job.key().equals(key)
        || job.calls(0).stream()
            .anyMatch(call -> call.ask() instanceof Ask.Run run && run.keys().contains(key));
  }

  @Override
  protected void due(long nowNanos) {
    agenda.timeOut(this, nowNanos);
  }

  @Override
  public String toString() {
    return key + " at epoch " + entry.epoch + ", " + phase + ", " + tenure + " and " + hold;
  }
}
