package dev.leasehold.internal.key;

import dev.leasehold.RequestId;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Writes that share one commit: all that ran on one key while its last commit was out, with the
 * keys that they borrowed. A batch never holds two owned keys, so batches never wait for each
 * other.
 */
public final class Batch {
  private static final int MAX_JOBS = 2048;
  private static final int MAX_BYTES = 4 << 20;

  /** About what a write's numbers and lengths take in a commit, and what a receipt's do. */
  private static final int FIXED_BYTES = 40;

  final List<Job> jobs = new ArrayList<>(1);

  List<Borrowed> loans = List.of();
  @Nullable Call call;
  long sentNanos;

  /** What it holds besides the owned key's value. */
  private long bytes;

  /** The earliest of its loans' {@linkplain Loan#promisedMillis promises}. */
  long promisedMillis = Long.MAX_VALUE;

  /**
   * Whether it ends with an erasure, which takes the arguments of all transactions up to its
   * commit.
   */
  private boolean erases;

  private boolean hasVacantLoan;

  private @Nullable ByteBudget budget;
  private long budgetBytes;

  /** The ids of its first {@link #indexed} jobs. It is filled only when a request comes again. */
  private @Nullable Set<RequestId> ids;

  private int indexed;

  /** Whether a request gets its result with this batch. */
  boolean answers(RequestId id) {
    if (ids == null) {
      ids = new HashSet<>();
    }
    for (; indexed < jobs.size(); indexed++) {
      ids.add(((Ask.Write) jobs.get(indexed).ask()).stamp().id());
    }
    return ids.contains(id);
  }

  /** Takes over a job's loans, and counts all that it now holds against the store's budget. */
  void grow(Job job, long resultBytes, int ownValueBytes, Budgets budgets) {
    bytes += resultBytes;
    erases |= job.ask() instanceof Ask.Erase;
    Stamp stamp = ((Ask.Write) job.ask()).stamp();
    if (stamp.supplied()) {
      // Its receipt is on each key. The limit on jobs bounds those on the owned one.
      bytes += (long) job.loans.size() * (FIXED_BYTES + stamp.id().name().length());
    }
    if (!job.loans.isEmpty()) {
      if (loans.isEmpty()) {
        loans = new ArrayList<>(job.loans.size());
      }
      for (Borrowed borrowed : job.loans) {
        carry(borrowed);
        borrowed.uses++;
        borrowed.foreignUses += borrowed.lender.equals(job.from) ? -1 : 1;
      }
      job.loans = List.of();
    }
    leaveBudget();
    budgetBytes = bytes + ownValueBytes;
    budget = budgets.of(job.shard, ownValueBytes);
    budget.take(budgetBytes);
  }

  /** The batch is one user of a loan, however many of its jobs were. */
  private void carry(Borrowed borrowed) {
    if (borrowed.batch == this) {
      borrowed.users--;
      bytes -= borrowed.batchBytes;
    } else {
      borrowed.batch = this;
      loans.add(borrowed);
      hasVacantLoan |= borrowed.loan.vacant();
      promisedMillis = Math.min(promisedMillis, borrowed.loan.promisedMillis());
    }
    Key key = borrowed.loan.key();
    // A character takes three bytes at most, which a message has room for.
    long keyBytes = (long) FIXED_BYTES + key.table().length() + key.name().length();
    borrowed.batchBytes =
        keyBytes + borrowed.draft.value.size() + borrowed.loan.row().ledger().length;
    bytes += borrowed.batchBytes;
  }

  /**
   * Whether it has two loans of one key, of which the store could accept both. A key that is
   * granted anew has a higher epoch, but one that is vacant may have the same.
   */
  boolean mayWriteAKeyTwice() {
    return hasVacantLoan
        && loans.stream().map(borrowed -> borrowed.loan.key()).distinct().count() < loans.size();
  }

  void leaveBudget() {
    if (budget != null) {
      budget.giveBack(budgetBytes);
      budget = null;
    }
  }

  public boolean isFull() {
    return erases || jobs.size() >= MAX_JOBS || bytes >= MAX_BYTES;
  }

  public long sentNanos() {
    return sentNanos;
  }

  /**
   * Gives up on the commit. If it was sent it may still land, so every key in it must be claimed
   * anew; the callers then try again, and the receipts tell whether they have run.
   */
  void abandon(Jobs all, @Nullable Member nextOwner) {
    leaveBudget();
    boolean inDoubt = call != null;
    if (call != null) {
      call.cancel();
    }
    for (Borrowed borrowed : loans) {
      all.loans.end(borrowed, inDoubt);
    }
    for (Job job : jobs) {
      all.answer(job, new Result.Redirect(nextOwner, false, inDoubt));
    }
  }
}
