package dev.leasehold.internal.key;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Stopwatch;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.receipt.Archived;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A call as its key's owner sees it, from its arrival until its answer. Its {@link Stage} says what
 * it waits for. The other fields are what it has, and what it has learnt.
 */
public final class Job extends Timer {
  /** The caller, which may be this member. */
  public final Address from;

  public final PeerMessage.Forward forward;
  public final OwnedTable table;
  public final long arrivedNanos;

  /** How long it had waited when it ran or was turned away. */
  long waitedNanos;

  /** How much of that was behind a backlog of calls, in turns before the one that took it. */
  final long backlogNanos;

  /** The shard that it is counted for. */
  final int shard;

  /** The size of its argument or value. */
  final int carriedBytes;

  private final Jobs jobs;
  private final Ask ask;
  private final boolean borrowsAll;

  /** Null unless it is a transaction. */
  private final @Nullable Gathering gathering;

  /** Where its time has gone. */
  public final Stopwatch watch;

  /** How long its function has run. */
  public long ranNanos;

  /** When its function last began, or when it came if that has not. */
  public long beganNanos;

  // What it waits for.

  private Stage stage = Stage.ACTIVE;

  /** Ends the look-up or the run that it waits for, should it be answered first. */
  private @Nullable Runnable cancelWait;

  private boolean wasResumed;
  private long expiresNanos;
  private long queuedNanos;

  // Its place among its thread's writes.

  /** The writes that must take effect before this one, and had not ended when it came. */
  List<Job> earlier = List.of();

  /** Whether it was to follow one of which this member knows nothing. */
  boolean lacksEarlier;

  /** The writes that wait for this one. */
  List<Job> later = List.of();

  /** The calls that wait for it and have no jobs yet. */
  List<Arrival> followers = List.of();

  // Its own key.

  /** The owned key that it keeps from being lent while it is away for a loan or a look-up. */
  @Nullable KeyState held;

  /** The key that it keeps from resting while it waits outside that key's queue, with no hold. */
  @Nullable KeyState outside;

  /** When it got the first, and the latest, of its loans and its hold. */
  long firstKeyNanos;

  long lastKeyNanos;

  /** The last state that its key was seen in. */
  private @Nullable KeyState lead;

  // Its run.

  private @Nullable Archived archived;
  private boolean originalIsArchived;
  private List<Draft> drafts = List.of();
  private @Nullable RunAside aside;
  private boolean leavesReceipt = true;
  private int valueBytes;

  /** The batch that has its write, and what it is told once that is durable. */
  @Nullable Batch batch;

  @Nullable Result result;

  /** Null unless further calls have joined it in its batch. */
  @Nullable Series series;

  Job(Jobs jobs, Arrival call, OwnedTable table) {
    this.jobs = jobs;
    this.table = table;
    from = call.from;
    forward = call.forward;
    expiresNanos = call.expiresNanos;
    arrivedNanos = call.nanos;
    beganNanos = call.nanos;
    backlogNanos = call.backlogNanos;
    watch = new Stopwatch(Phase.OWNER_BUSY, call.reachedNanos);
    if (call.heldNanos != 0) {
      watch.enter(Phase.EARLIER_WRITE, call.heldNanos);
    }
    shard = jobs.shardOf(forward.key());
    ask = forward.ask();
    Ask.Run run = ask instanceof Ask.Run asked ? asked : null;
    gathering = run != null && run.keys().size() > 1 ? new Gathering(this) : null;
    borrowsAll = run != null && run.logic() != null;
    carriedBytes =
        run != null
            ? run.argument().size()
            : ask instanceof Ask.Swap swap
                ? swap.value().size()
                : ask instanceof Ask.Restore restore ? restore.value().size() : 0;
  }

  public Stage stage() {
    return stage;
  }

  /** Takes a step that needs nothing undone if the job is answered next. */
  public void enter(Stage next) {
    enter(next, null);
  }

  /**
   * Takes a step. Nothing else changes the stage.
   *
   * @param cancel runs if the job is answered while it is in that stage
   */
  public void enter(Stage next, @Nullable Runnable cancel) {
    if (!next.mayFollow(stage)) {
      Invariant.check(false, "a job that is " + stage + " is not " + next + " next");
    }
    watch.enter(next.phase(), jobs.nanosOfStepTo(next));
    stage = next;
    cancelWait = cancel;
    wasResumed |= next == Stage.RESUMED;
  }

  /** Returns what must be undone if it is answered now. */
  @Nullable Runnable cancelWait() {
    return cancelWait;
  }

  public boolean isAnswered() {
    return stage.isAnswered();
  }

  /** Whether it has come back from any wait outside a queue. */
  public boolean wasResumed() {
    return wasResumed;
  }

  /** Returns when it is turned away unless it has run. */
  public long expiresNanos() {
    return expiresNanos;
  }

  /** Returns when it last came to a key, or began to borrow all of its keys. */
  public long queuedNanos() {
    return queuedNanos;
  }

  public void queuedAt(long nowNanos) {
    queuedNanos = nowNanos;
  }

  public boolean holds(KeyState state) {
    return held == state;
  }

  /** Whether a write that it must follow has yet to run. */
  public boolean waitsForEarlier() {
    for (int i = 0; i < earlier.size(); i++) {
      if (earlier.get(i).stage.isBeforeRun()) {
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
    return held != null || !loans().isEmpty();
  }

  /** Whether other calls are waiting for a key that it has. */
  boolean isInTheWay() {
    return (held != null && held.queue.borrowers() > 0)
        || loans().stream().anyMatch(borrowed -> borrowed.wantedBack);
  }

  /** Returns the receipt that a look-up found for it. */
  public @Nullable Archived archived() {
    return archived;
  }

  public void lookedUp(@Nullable Archived found) {
    archived = found;
  }

  /** Whether its id is from a record, and the archive has the recorded write's own receipt. */
  public boolean originalIsArchived() {
    return originalIsArchived;
  }

  /** Notes that what the look-up found is that receipt, and so is not its own. */
  public void foundOriginal() {
    originalIsArchived = true;
    archived = null;
  }

  /** Returns the states of all of its keys, in its caller's order, while it runs. */
  public List<Draft> drafts() {
    return drafts;
  }

  public void runsOn(List<Draft> states) {
    drafts = states;
  }

  /** If not, a late copy of it may still run, so no write may count on following it. */
  public boolean leavesReceipt() {
    return leavesReceipt;
  }

  public void leavesReceipt(boolean leaves) {
    leavesReceipt = leaves;
  }

  public boolean hasRunAside() {
    return aside != null && aside.hasEnded();
  }

  /**
   * Notes that its code begins on the side thread, while its own keys are held for it. It then has
   * until its caller stops waiting.
   */
  public void beginAside() {
    aside().begin(drafts);
    expiresNanos = arrivedNanos + forward.budgetMillis() * Timing.MILLISECOND_NANOS;
  }

  /** Whether no write has passed it on any of its keys since its code began. */
  public boolean hasKeptItsPlace() {
    return aside != null && aside.beganOn(drafts);
  }

  /** Keeps what its code did, for when it comes back. */
  public void ranAside(List<Value> inputs, Effect effect) {
    aside().end(inputs, effect);
  }

  /** The same for a run from before it was a job. */
  void ran(Arrival.Ran ran) {
    ranAside(ran.inputs(), ran.effect());
    beganNanos = ran.beganNanos();
    ranNanos = ran.endedNanos() - beganNanos;
    watch.enter(Phase.FUNCTION, ran.beganNanos());
  }

  /** Returns what its code did to these very values, if it has run on them already. */
  public @Nullable Effect effectOn(List<Value> inputs) {
    return aside == null ? null : aside.effectOn(inputs);
  }

  private RunAside aside() {
    aside = aside != null ? aside : new RunAside();
    return aside;
  }

  /**
   * Lets go of its values, since a write that follows it may keep this job long after its budget.
   */
  void forgetRun() {
    valueBytes = valueBytes();
    aside = null;
    drafts = List.of();
    lead = null;
  }

  /** Returns the size of the largest value that it has run on. */
  int valueBytes() {
    int largest = valueBytes;
    for (int i = 0; i < drafts.size(); i++) {
      largest = Math.max(largest, drafts.get(i).value.size());
    }
    return largest;
  }

  /** Returns its own call and then those of its series, leaving out the first so many. */
  List<PeerMessage.Forward> calls(int skipped) {
    List<PeerMessage.Forward> calls = series != null ? series.calls : List.of(forward);
    return calls.subList(skipped, calls.size());
  }

  /**
   * Whether a call that has run until now may join it in its batch. That call is told this job's
   * times, so both must have come at about the same time, and run at about the same time.
   */
  boolean mayStandFor(Arrival call, long nowNanos) {
    return Math.abs(call.nanos - arrivedNanos) < Series.LONGEST_NANOS
        && nowNanos - (arrivedNanos + waitedNanos) < Series.LONGEST_NANOS
        && ranNanos < Spent.LEAST_NANOS
        && leavesReceipt
        && result instanceof Result.Done done
        && done.result().size() <= Series.MOST_RESULT_BYTES
        && ((Ask.Write) ask).stamp().timer() == null
        && (series == null || !series.isFull());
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
    return gathering != null;
  }

  /** Whether it is a transaction that borrows all of its keys, and so waits on no key here. */
  public boolean borrowsAll() {
    return borrowsAll;
  }

  /** Only a transaction has one. */
  public Gathering gathering() {
    return Objects.requireNonNull(gathering);
  }

  /** Returns the keys that it has borrowed so far. */
  public List<Borrowed> loans() {
    return gathering == null ? List.of() : gathering.loans;
  }

  /** Returns its other keys that this member owns. */
  public List<KeyState> partners() {
    return gathering == null ? List.of() : gathering.partners;
  }

  /** Returns the keys that it has yet to borrow. */
  public List<Key> missingLoans() {
    return gathering == null ? List.of() : gathering.missingLoans();
  }

  /** Whether it is a transaction whose values pass the limit. */
  public boolean isOversize() {
    return gathering != null && gathering.oversize;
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
