package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes that share one commit, with the keys that they ran on, owned or borrowed.
 *
 * <p>A key is in one open batch and one sent batch at most. A transaction merges the open batches
 * of its keys, and a batch is sent once none of its keys has a commit out. A sent batch waits for
 * no other, so no cycle forms. The batches that are linked by their keys are a {@link Chain}.
 */
public final class Batch {
  private static final int MAX_CALLS = 8192;
  private static final int MAX_BYTES = 4 << 20;

  /** About what a write's numbers and lengths take in a commit, and what a receipt's do. */
  private static final int FIXED_BYTES = 40;

  final List<Job> jobs = new ArrayList<>(1);

  final List<KeyState> owned = new ArrayList<>(1);
  List<Borrowed> loans = List.of();

  /** The jobs that may not join it, and run once it has been sent. */
  List<Job> waiting = List.of();

  /** False once it has been sent, abandoned or merged into another. */
  boolean isOpen = true;

  /** How many of its keys have a commit out, and the number of the last such commit. */
  int keysAwaited;

  long lastAwaited;

  /**
   * It takes no key whose commit has a higher number. That is fixed when the first of those that it
   * waits for lands, or newcomers could keep it waiting for ever.
   */
  long awaitsUpTo = Long.MAX_VALUE;

  /** The number of its commit, once that is sent. */
  long number;

  @Nullable Call call;
  long sentNanos;
  private long bytes;

  /** Those of its jobs and of their series. */
  private int calls;

  /** The largest value of an owned key. It counts for the budget, but does not fill the batch. */
  private int largestBytes;

  /** The earliest of its loans' {@linkplain Loan#promisedMillis promises}. */
  long promisedMillis = Long.MAX_VALUE;

  /**
   * Whether it ends with an erasure, which takes the arguments of all transactions up to its
   * commit.
   */
  private boolean erases;

  private boolean hasVacantLoan;
  private boolean hasTransaction;

  private @Nullable ByteBudget budget;
  private long budgetBytes;

  /** The ids of its calls. Null until a request comes again. */
  private @Nullable Set<RequestId> ids;

  /** Each member's last job. Null while all are of one member. */
  private @Nullable LongMap<Job> lastJobs;

  /** Whether a request gets its result with this batch. */
  boolean answers(RequestId id) {
    if (ids == null) {
      ids = new HashSet<>();
      jobs.forEach(this::index);
    }
    return ids.contains(id);
  }

  private void index(Job job) {
    if (ids != null) {
      job.calls(0).forEach(this::index);
    }
  }

  private void index(Forward call) {
    if (ids != null) {
      ids.add(((Ask.Write) call.ask()).stamp().id());
    }
  }

  void add(Job job) {
    list(job);
    calls++;
  }

  private void list(Job job) {
    if (lastJobs == null && !jobs.isEmpty() && lastJobOf(job.forward.fromMember()) == null) {
      lastJobs = new LongMap<>();
      lastJobs.put(lastJob().forward.fromMember(), lastJob());
    }
    if (lastJobs != null) {
      lastJobs.put(job.forward.fromMember(), job);
    }
    jobs.add(job);
    index(job);
  }

  /** Returns the job whose answer is the last that a member gets from this batch. */
  @Nullable Job lastJobOf(long member) {
    if (lastJobs != null) {
      return lastJobs.get(member);
    }
    return lastJob().forward.fromMember() == member ? lastJob() : null;
  }

  /** Takes in the keys of a call that joins a job's series. */
  void grow(Job series, Arrival call, long resultBytes, List<KeyState> states, Budgets budgets) {
    calls++;
    index(call.forward);
    Stamp stamp = ((Ask.Write) call.forward.ask()).stamp();
    addReceipts(stamp, resultBytes, states.size() + call.loans.size() - 1);
    for (int i = 0; i < states.size(); i++) {
      carry(states.get(i));
    }
    carry(call.loans, call.from);
    count(series.shard, budgets);
  }

  private Job lastJob() {
    return jobs.get(jobs.size() - 1);
  }

  /** Takes in a job's keys. */
  void grow(Job job, long resultBytes, @Nullable KeyState lead, Budgets budgets) {
    erases |= job.ask() instanceof Ask.Erase;
    Stamp stamp = ((Ask.Write) job.ask()).stamp();
    addReceipts(stamp, resultBytes, job.loans().size() + job.partners().size());
    if (lead != null) {
      carry(lead);
    }
    for (int i = 0; i < job.partners().size(); i++) {
      carry(job.partners().get(i));
    }
    carry(job.loans(), job.from);
    if (job.isTransaction()) {
      job.gathering().loans = List.of();
    }
    count(job.shard, budgets);
  }

  private void addReceipts(Stamp stamp, long resultBytes, long otherKeys) {
    bytes += resultBytes;
    hasTransaction |= otherKeys > 0;
    if (stamp.supplied()) {
      // Its receipt is on each key. The limit on calls bounds those on the lead.
      bytes += otherKeys * (FIXED_BYTES + stamp.id().name().length());
    }
  }

  /** Counts all that it now holds against the store's budget. */
  private void count(int shard, Budgets budgets) {
    leaveBudget();
    budgetBytes = bytes;
    budget = budgets.of(shard, largestBytes);
    budget.take(budgetBytes);
  }

  private void carry(KeyState state) {
    Draft draft = state.draft();
    if (draft.open != this) {
      state.openBatch(this);
      owned.add(state);
      admit(draft);
    }
    // A record may hold the old value, so the deletion of a large one counts as large work.
    int valueBytes = Math.max(draft.value.size(), draft.records.isEmpty() ? 0 : state.entry.size());
    largestBytes = Math.max(largestBytes, valueBytes);
    weigh(draft, valueBytes + (owned.get(0) == state ? 0 : rowBytes(draft, state.entry.ledger)));
  }

  private void carry(List<Borrowed> used, Address caller) {
    for (int i = 0; i < used.size(); i++) {
      Borrowed borrowed = used.get(i);
      carry(borrowed);
      if (borrowed.uses++ == 0) {
        borrowed.keepOnlyBytes();
      }
      borrowed.foreignUses += borrowed.lender.equals(caller) ? -1 : 1;
    }
  }

  /** The batch is one user of a loan, however many of its jobs were. */
  private void carry(Borrowed borrowed) {
    Draft draft = borrowed.draft;
    if (draft.open == this) {
      borrowed.users--;
    } else {
      draft.open = this;
      loans = loans.isEmpty() ? new ArrayList<>(2) : loans;
      loans.add(borrowed);
      hasVacantLoan |= borrowed.loan.vacant();
      promisedMillis = Math.min(promisedMillis, borrowed.loan.promisedMillis());
      admit(draft);
    }
    weigh(draft, draft.value.size() + rowBytes(draft, borrowed.loan.row().ledger()));
  }

  private void admit(Draft draft) {
    draft.batchBytes = 0;
    if (draft.sent != null) {
      keysAwaited++;
      lastAwaited = Math.max(lastAwaited, draft.sent.number);
    }
  }

  /** A character takes three bytes at most, which a message has room for. */
  private static long rowBytes(Draft draft, byte @Nullable [] ledger) {
    Key key = draft.key;
    return (long) FIXED_BYTES
        + key.table().length()
        + key.name().length()
        + Objects.requireNonNull(ledger).length;
  }

  private void weigh(Draft draft, long keyBytes) {
    bytes += keyBytes - draft.batchBytes;
    draft.batchBytes = keyBytes;
  }

  /** Returns one open batch with all that this one and the other have. */
  Batch mergedWith(Batch other) {
    if (other.calls > calls) {
      return other.mergedWith(this);
    }
    for (int i = 0; i < other.keyCount(); i++) {
      other.draft(i).open = this;
    }
    other.jobs.forEach(this::list);
    calls += other.calls;
    other.jobs.forEach(job -> job.batch = job.batch == other ? this : job.batch);
    owned.addAll(other.owned);
    loans = joined(loans, other.loans);
    waiting = joined(waiting, other.waiting);
    keysAwaited += other.keysAwaited;
    lastAwaited = Math.max(lastAwaited, other.lastAwaited);
    awaitsUpTo = Math.min(awaitsUpTo, other.awaitsUpTo);
    bytes += other.bytes;
    largestBytes = Math.max(largestBytes, other.largestBytes);
    promisedMillis = Math.min(promisedMillis, other.promisedMillis);
    hasVacantLoan |= other.hasVacantLoan;
    hasTransaction |= other.hasTransaction;
    other.isOpen = false;
    other.leaveBudget();
    return this;
  }

  private static <T> List<T> joined(List<T> first, List<T> second) {
    if (first.isEmpty()) {
      return second;
    }
    first.addAll(second);
    return first;
  }

  /** Returns an open batch that must be sent before a write may run on these keys, if one must. */
  static @Nullable Batch inTheWayOf(List<Draft> drafts) {
    Batch strictest = null;
    long lastAwaited = 0;
    long calls = 0;
    long bytes = 0;
    for (int i = 0; i < drafts.size(); i++) {
      Batch open = drafts.get(i).open;
      Batch sent = drafts.get(i).sent;
      if (open == null) {
        lastAwaited = Math.max(lastAwaited, sent == null ? 0 : sent.number);
      } else if (open.isFirstAt(drafts, i)) {
        calls += open.calls;
        bytes += open.bytes;
        if (drafts.size() > 1 && open.owned.size() > 1 && !open.hasTransaction) {
          // The other keys of a pool must not come to depend on another shard.
          return open;
        }
        if (open.isFull() || (strictest != null && (calls >= MAX_CALLS || bytes >= MAX_BYTES))) {
          return open;
        }
        lastAwaited = Math.max(lastAwaited, open.lastAwaited);
        strictest = strictest == null || open.awaitsUpTo < strictest.awaitsUpTo ? open : strictest;
      }
    }
    return strictest != null && lastAwaited > strictest.awaitsUpTo ? strictest : null;
  }

  /** Returns an open batch that would not fit into one message with a write that has run. */
  static @Nullable Batch tooLargeBeside(List<Draft> drafts, long writeBytes) {
    long bytes = writeBytes;
    for (int i = 0; i < drafts.size(); i++) {
      Batch open = drafts.get(i).open;
      if (open != null && open.isFirstAt(drafts, i)) {
        // It counts characters, of which each takes three bytes at most.
        bytes += 3 * open.bytes;
        if (bytes > Message.MAX_BYTES) {
          return open;
        }
      }
    }
    return null;
  }

  private boolean isFirstAt(List<Draft> drafts, int index) {
    int first = 0;
    while (drafts.get(first).open != this) {
      first++;
    }
    return first == index;
  }

  /** Whether no other member can claim any of its keys for a while, and so see its commit first. */
  boolean isUnclaimable() {
    for (int i = 0; i < owned.size(); i++) {
      if (owned.get(i).tenure() != Transition.Tenure.GRANTED) {
        return false;
      }
    }
    return promisedMillis != 0 && !owned.isEmpty();
  }

  boolean changesTimers() {
    for (int i = 0; i < keyCount(); i++) {
      if (draft(i).timers != null) {
        return true;
      }
    }
    // The store deletes an erased key's timers by itself.
    return erases;
  }

  int keyCount() {
    return owned.size() + loans.size();
  }

  /** The owned keys come first, as in the commit. */
  Draft draft(int index) {
    return index < owned.size() ? owned.get(index).draft() : loans.get(index - owned.size()).draft;
  }

  /**
   * Whether it has one key twice, and the store could accept both. A key that is granted anew has a
   * higher epoch, but one that is vacant may have the same.
   */
  boolean mayWriteAKeyTwice() {
    return hasVacantLoan
        && IntStream.range(0, keyCount()).mapToObj(i -> draft(i).key).distinct().count()
            < keyCount();
  }

  void leaveBudget() {
    if (budget != null) {
      budget.giveBack(budgetBytes);
      budget = null;
    }
  }

  /** Whether it is near enough to the limit on a message to be measured. */
  boolean isLarge() {
    return bytes > Limits.MAX_TRANSACTION_BYTES;
  }

  public boolean isFull() {
    return erases || calls >= MAX_CALLS || bytes - largestBytes >= MAX_BYTES;
  }

  /** Whether writes to other keys may still join it; see {@link Pools}. */
  boolean mayBePool() {
    return !hasTransaction && !isFull();
  }

  boolean hasTransaction() {
    return hasTransaction;
  }

  int calls() {
    return calls;
  }

  public long sentNanos() {
    return sentNanos;
  }

  /**
   * Gives up on the commit. If it was sent it may still land, so every key in it must be claimed
   * anew; the callers then try again, and the receipts tell whether they have run.
   */
  void abandon(Jobs all, Function<Key, @Nullable Member> nextOwners) {
    isOpen = false;
    leaveBudget();
    waiting.forEach(all::resume);
    boolean inDoubt = call != null;
    if (call != null) {
      call.cancel();
    }
    for (Borrowed borrowed : loans) {
      all.loans.end(borrowed, borrowed.draft.sent != null);
    }
    for (Job job : jobs) {
      // The store may have rejected the commit for this timer, and would do so again.
      boolean isTimer = inDoubt && ((Ask.Write) job.ask()).stamp().timer() != null;
      all.turnAway(
          job,
          sent ->
              isTimer
                  ? Result.Plain.TIMER_IN_DOUBT
                  : new Result.Redirect(nextOwners.apply(sent.key()), false, inDoubt));
    }
  }
}
