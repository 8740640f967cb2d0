package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.receipt.Archived;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A call as its key's owner sees it, from its arrival until its answer. */
public final class Job extends Timer {
  /** How far a job has got. */
  enum Stage {
    WAITING,
    /** It has run and only waits for its commit, so it can no longer expire. */
    RAN,
    /** Its caller has been told a durable outcome, as for all the writes before it. */
    ENDED,
    /** It has been answered, but no write may count on following it. */
    TURNED_AWAY
  }

  /** The caller, which may be this member. */
  public final Address from;

  public final PeerMessage.Forward forward;
  public final OwnedTable table;

  /**
   * When it is turned away unless it has run. It moves to {@link #budgetNanos} with a run aside.
   */
  public long expiresNanos;

  /** When its caller stops waiting, or a little later. */
  private final long budgetNanos;

  /** The keys that a transaction has borrowed so far. */
  public List<Borrowed> loans = List.of();

  /** Its other keys that this member owns, and that it therefore need not borrow. */
  public List<KeyState> partners = List.of();

  /** The states of all of its keys, in its caller's order, while it runs. */
  public List<Draft> drafts = List.of();

  /** The loans that it has asked for without waiting, and that have not been answered. */
  public int triesOut;

  /** Whether one of those was refused, so that it must wait for its next key in their order. */
  public boolean metConflict;

  /** Whether its values pass a transaction's limit. It then needs only its lead, to fail on. */
  boolean oversize;

  /** How often a transaction has been at the front of a queue. */
  public int turns;

  /** How often it has let go of its own key to wait for a later one. */
  public int unheldWaits;

  public long queuedNanos;

  /** The receipt that a look-up found for it. */
  public @Nullable Archived archived;

  /** Whether its id is from a record, and the archive has the recorded write's own receipt. */
  public boolean originalIsArchived;

  /** If not, a late copy of it may still run, so no write may count on following it. */
  public boolean leavesReceipt = true;

  /** Whether it waits for a look-up in its key's queue, so that no later write passes it. */
  public boolean looksUpInQueue;

  /** Cancels the look-up or the run that it is waiting for, should it be answered first. */
  public @Nullable Runnable onAnswer;

  /** Whether its code is on the side thread, or in line for it. */
  public boolean computing;

  /** Whether it has had its turn in the queue, and so comes back to the front. */
  public boolean resumed;

  private Stage stage = Stage.WAITING;

  /** What it is told once its commit is durable. */
  @Nullable Result result;

  /** The owned key that it keeps from being lent while it is away for a loan or a look-up. */
  @Nullable KeyState held;

  /** When it got the first, and the latest, of its loans and its hold. */
  long firstKeyNanos;

  long lastKeyNanos;

  /** The batch that has its write, once it has run. */
  @Nullable Batch batch;

  /** The writes that must take effect before this one, and had not ended when it came. */
  List<Job> earlier = List.of();

  /** Whether it was to follow one of which this member knows nothing. */
  boolean lacksEarlier;

  /** The writes that wait for this one. */
  List<Job> later = List.of();

  /** The key that counts it while it waits, with no hold, for that write or for a loan. */
  @Nullable KeyState outside;

  /** What a large transaction has taken of the room for their keys. */
  long keysBytes;

  /** The shard that it is counted for. */
  final int shard;

  /** The size of its argument or value. */
  final int carriedBytes;

  private final Jobs jobs;
  private final Ask ask;
  private final boolean isTransaction;
  private final boolean borrowsAll;

  /** All loans that it has had, including those that it has given back. */
  private int loansSeen;

  private long loanBytesSeen;

  private List<Value> sideInputs = List.of();
  private @Nullable Effect sideEffect;

  /** The states on which its last run aside began, and their names then. */
  private List<Draft> begunOn = List.of();

  private List<Long> begunAfter = List.of();

  /** The last state that its key was seen in. */
  private @Nullable KeyState lead;

  Job(
      Jobs jobs,
      Address from,
      PeerMessage.Forward forward,
      OwnedTable table,
      long nowNanos,
      long expiresNanos) {
    this.jobs = jobs;
    this.from = from;
    this.forward = forward;
    this.table = table;
    this.expiresNanos = expiresNanos;
    budgetNanos = nowNanos + forward.budgetMillis() * Timing.MILLISECOND_NANOS;
    shard = jobs.shardOf(forward.key());
    ask = forward.ask();
    Ask.Run run = ask instanceof Ask.Run asked ? asked : null;
    isTransaction = run != null && run.keys().size() > 1;
    borrowsAll = run != null && run.logic() != null;
    carriedBytes =
        run != null
            ? run.argument().size()
            : ask instanceof Ask.Swap swap
                ? swap.value().size()
                : ask instanceof Ask.Restore restore ? restore.value().size() : 0;
  }

  Stage stage() {
    return stage;
  }

  void enter(Stage next) {
    Invariant.check(!isAnswered(), "a job is answered once, and does not run afterwards");
    stage = next;
  }

  public boolean isAnswered() {
    return stage == Stage.ENDED || stage == Stage.TURNED_AWAY;
  }

  public boolean holds(KeyState state) {
    return held == state;
  }

  /** Whether a write that it must follow has yet to run. */
  public boolean waitsForEarlier() {
    for (int i = 0; i < earlier.size(); i++) {
      if (earlier.get(i).stage == Stage.WAITING) {
        return true;
      }
    }
    return false;
  }

  /** Whether all writes that it follows have ended. */
  boolean earlierHaveEnded() {
    for (int i = 0; i < earlier.size(); i++) {
      if (earlier.get(i).stage != Stage.ENDED) {
        return false;
      }
    }
    return !lacksEarlier;
  }

  /** Whether they will have once this batch of the key's has landed, or have if it is null. */
  public boolean earlierEndBy(@Nullable Batch awaited, KeyState state) {
    for (int i = 0; i < earlier.size(); i++) {
      Job write = earlier.get(i);
      boolean landsFirst =
          awaited != null
              && write.batch != null
              && (write.batch == awaited || write.batch == state.sent());
      if (write.stage != Stage.ENDED && !landsFirst) {
        return false;
      }
    }
    return true;
  }

  public boolean holdsItsKey() {
    return held != null;
  }

  boolean hasKeys() {
    return held != null || !loans.isEmpty();
  }

  /** Whether other calls are waiting for a key that it has. */
  boolean isInTheWay() {
    return (held != null && held.queue.borrowers() > 0)
        || loans.stream().anyMatch(borrowed -> borrowed.wantedBack);
  }

  public boolean hasRunAside() {
    return sideEffect != null;
  }

  /** Notes that its code begins on the side thread, while its own keys are held for it. */
  public void beginAside(List<Draft> present) {
    begunOn = present;
    begunAfter = names(present);
    expiresNanos = budgetNanos;
  }

  /**
   * Whether no write has passed it on any of its keys since its code began. A write here renames
   * its keys' states, and one elsewhere replaces a draft, or makes this one's commit fail.
   */
  public boolean hasKeptItsPlace() {
    return drafts.equals(begunOn) && names(drafts).equals(begunAfter);
  }

  private static List<Long> names(List<Draft> states) {
    return states.stream().map(draft -> draft.name).toList();
  }

  /** Keeps what its code did on the side thread. */
  public void ranAside(List<Value> inputs, Effect effect) {
    sideInputs = inputs;
    sideEffect = effect;
  }

  /** Lets go of that, since a write that follows it may keep this job long after its budget. */
  void forgetRun() {
    sideInputs = List.of();
    sideEffect = null;
    begunOn = List.of();
    drafts = List.of();
    lead = null;
  }

  /**
   * Returns what its code did to these very values, if it has run on them already. Values compare
   * by identity, and each write, loan and load makes a new one.
   */
  public @Nullable Effect effectOn(List<Value> inputs) {
    return sideEffect != null && inputs.equals(sideInputs) ? sideEffect : null;
  }

  public Key key() {
    return forward.key();
  }

  public Ask ask() {
    return ask;
  }

  /** Returns the key's present entry, which may be another than when the job came. */
  public @Nullable Entry entry() {
    if (lead != null && lead.isCurrent()) {
      return lead.entry;
    }
    Entry entry = table.entries.get(key().name());
    lead = entry == null ? null : entry.state;
    return entry;
  }

  /**
   * Returns its key if it must keep to that key's commits, and null if it may join any others. A
   * key that has no grant here is soon loaded anew, which would void all of its chain.
   */
  public @Nullable Key soleLead() {
    Entry entry = borrowsAll ? null : entry();
    return entry != null && entry.loaded() && !entry.standsIn() ? null : key();
  }

  public Member caller() {
    return new Member(forward.fromMember(), from);
  }

  public boolean isTransaction() {
    return isTransaction;
  }

  /** Whether it is a transaction that borrows all of its keys, and so waits on no key here. */
  public boolean borrowsAll() {
    return borrowsAll;
  }

  public boolean isOversize() {
    return oversize;
  }

  /** Returns the keys that a transaction needs, in its caller's order. */
  public List<Key> neededKeys() {
    return oversize ? List.of(key()) : ((Ask.Run) ask).keys();
  }

  /** Returns how many loans are likely to show that it is oversize. More would only clog links. */
  public long mostLoansAtOnce() {
    return Limits.MAX_TRANSACTION_BYTES / Math.max(1, likelyLoanBytes()) + 1;
  }

  /** Its lead and its tables stand for its other keys only until it has seen some of those. */
  private long likelyLoanBytes() {
    if (loansSeen > 0) {
      return loanBytesSeen / loansSeen;
    }
    Entry lead = entry();
    return Math.max(
        keysBytes / neededKeys().size(), lead != null && lead.loaded() ? lead.size() : 0);
  }

  void sawLoan(int valueBytes) {
    loansSeen++;
    loanBytesSeen += valueBytes;
  }

  /** Returns the keys that it has yet to borrow. */
  public List<Key> missingLoans() {
    if (!isTransaction()) {
      return List.of();
    }
    if (!loans.isEmpty()) {
      loans.removeIf(borrowed -> borrowed.closed);
    }
    List<Key> keys = neededKeys();
    int count = keys.size() - (borrowsAll() ? 0 : 1) - loans.size() - partners.size();
    if (count == 0) {
      return List.of();
    }
    List<Key> missing = new ArrayList<>(count);
    for (Key key : keys) {
      if ((borrowsAll() || !key.equals(key())) && loan(key) == null && partner(key) == null) {
        missing.add(key);
      }
    }
    return missing;
  }

  public @Nullable KeyState partner(Key key) {
    for (int i = 0; i < partners.size(); i++) {
      if (partners.get(i).key.equals(key)) {
        return partners.get(i);
      }
    }
    return null;
  }

  public @Nullable Borrowed loan(Key key) {
    for (int i = 0; i < loans.size(); i++) {
      Borrowed borrowed = loans.get(i);
      if (!borrowed.closed && borrowed.loan.key().equals(key)) {
        return borrowed;
      }
    }
    return null;
  }

  @Override
  public String toString() {
    return ask() instanceof Ask.Run run
        ? "'"
            + run.procedure().name()
            + "' of "
            + RecordedIds.inMessage(run.stamp().id())
            + " on "
            + key()
        : "a call on " + key();
  }

  @Override
  protected void due(long nowNanos) {
    jobs.timeOut(this, nowNanos);
  }
}
