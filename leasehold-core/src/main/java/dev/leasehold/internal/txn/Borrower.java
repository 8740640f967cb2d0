package dev.leasehold.internal.txn;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.key.Borrowed;
import dev.leasehold.internal.key.Gathering;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the keys of a transaction that runs here, as far as they are not its {@link
 * dev.leasehold.internal.key.Partners partners}.
 *
 * <p>A transaction waits for a key only while all that it has sorts before that key, its own key
 * included, so no cycle forms. It may take any key that needs no waiting. So it first asks for all
 * at once, on those terms. If one is refused, it waits for the first that it lacks, and then asks
 * for all the rest again.
 *
 * <p>A key that is held while its transaction waits cannot be lent, and among contended keys such
 * waits form long chains. So a transfer first waits with no hold, and gives the loan back if its
 * own key has been lent meanwhile. Only after a few such failures does it hold that key.
 *
 * <p>A transfer that must follow an earlier write of its thread keeps its loan meanwhile, so that a
 * thread's transfers wait for their loans side by side, but only until another call wants that key.
 * A wider transaction waits with none.
 */
public final class Borrower {
  /** Finds a key's owner and asks it for a loan. The calling half of the member does that. */
  @FunctionalInterface
  public interface Requests {
    /** {@code caller} made the transaction, and so has the key or has just looked it up. */
    void borrow(Key key, Member caller, Ask.Plain ask, long deadlineNanos, Reply reply);
  }

  /** Hears how a request ended. */
  @FunctionalInterface
  public interface Reply {
    /** Both are null if the loan was refused, or did not come in time. */
    void lent(@Nullable Address lender, @Nullable Loan loan);

    /** Whether a request that has no answer is worth making again. */
    default boolean isAwaited() {
      return true;
    }
  }

  /** A key that transactions are waiting for, with one request for all that may share its loan. */
  private record Wanted(@Nullable Key soleLead, boolean leadIsBorrowed, Key key) {}

  /** The transactions that share one request. */
  private final class Line implements Reply {
    final List<Job> sharers = new ArrayList<>();
    private final Wanted wanted;

    Line(Wanted wanted) {
      this.wanted = wanted;
    }

    @Override
    public void lent(@Nullable Address lender, @Nullable Loan loan) {
      if (!endWait(wanted, this)) {
        giveBackUnused(lender, loan, sharers.get(0));
      } else if (shareOut(lender, loan, sharers)) {
        resumeInOrder(sharers);
      } else {
        sharers.forEach(sharer -> jobs.answer(sharer, Result.Plain.OVERLOADED));
      }
    }

    @Override
    public boolean isAwaited() {
      return waiting.get(wanted) == this;
    }
  }

  /** The loans that a job has asked for without waiting. It goes on when all are answered. */
  private final class Tries {
    private final Job job;
    private int out;

    Tries(Job job, int count) {
      this.job = job;
      out = count;
    }

    void answered(boolean lent) {
      if (!lent) {
        job.gathering().metConflict(true);
      }
      if (--out == 0) {
        jobs.resume(job);
      }
    }
  }

  private static final int UNHELD_WAITS = 3;

  private final Jobs jobs;
  private final Requests requests;
  private final Map<Wanted, Line> waiting = new HashMap<>();

  public Borrower(Jobs jobs, Requests requests) {
    this.jobs = jobs;
    this.requests = requests;
  }

  /**
   * Returns true if a job has all of its loans, or must next get to the front of its own key's
   * queue. Otherwise it has asked for some, and is resumed when they are answered.
   */
  public boolean gather(Job job) {
    if (!job.isTransaction()) {
      return true;
    } else if (!isTransfer(job) && !jobs.isInOrder(job)) {
      jobs.giveBackKeys(job);
      return false;
    }
    jobs.partners.find(job);
    Gathering gathering = job.gathering();
    List<Key> missing = job.missingLoans();
    if (!missing.isEmpty() && shareWhatIsHere(job, missing)) {
      missing = job.missingLoans();
    }
    if (missing.isEmpty()) {
      return true;
    }
    if (missing.size() > 1 && !gathering.hasMetConflict()) {
      tryAll(job, missing.subList(0, (int) Math.min(missing.size(), gathering.mostLoansAtOnce())));
      return false;
    }
    Key first = Collections.min(missing);
    if (!job.borrowsAll() && !job.holdsItsKey() && first.compareTo(job.key()) > 0) {
      return true;
    }
    if (job.holdsItsKey() && isTransfer(job) && gathering.countUnheldWait() < UNHELD_WAITS) {
      jobs.unhold(job);
    }
    await(job, first);
    return false;
  }

  private static boolean isTransfer(Job job) {
    return job.ask() instanceof Ask.Run run && run.keys().size() == 2;
  }

  private boolean shareWhatIsHere(Job job, List<Key> missing) {
    boolean any = false;
    for (Key key : missing) {
      Borrowed borrowed = jobs.loans.shareable(key, job);
      if (borrowed != null) {
        jobs.addLoan(job, borrowed);
        any = true;
      }
    }
    return any;
  }

  private void tryAll(Job job, List<Key> missing) {
    Tries tries = new Tries(job, missing.size());
    jobs.waitOutside(job, Stage.TRIES_LOANS);
    for (Key key : missing) {
      Wanted wanted = wanted(job, key);
      Line earlier = waiting.get(wanted);
      requests.borrow(
          key,
          job.caller(),
          Ask.Plain.TRY_BORROW,
          deadline(job),
          (lender, loan) -> {
            tries.answered(shareOut(lender, loan, List.of(job)));
            // This try has passed an earlier request, which may be lost.
            // The key is here now, so those that wait for it share this loan, or ask anew.
            if (loan != null && earlier != null && endWait(wanted, earlier)) {
              resumeInOrder(earlier.sharers);
            }
          });
    }
  }

  private static Wanted wanted(Job job, Key key) {
    return new Wanted(job.soleLead(), job.borrowsAll(), key);
  }

  /** Returns false if the line's wait has ended before. A newer line may have its place by then. */
  private boolean endWait(Wanted wanted, Line line) {
    return waiting.remove(wanted, line);
  }

  /** The key that the job runs on goes on working meanwhile. */
  private void await(Job job, Key key) {
    jobs.giveBackAfter(job, key);
    jobs.waitOutside(job, Stage.AWAITS_LOAN);
    job.gathering().metConflict(false);
    Wanted wanted = wanted(job, key);
    Line others = waiting.get(wanted);
    if (others != null) {
      others.sharers.add(job);
      return;
    }
    Line line = new Line(wanted);
    line.sharers.add(job);
    waiting.put(wanted, line);
    requests.borrow(key, job.caller(), Ask.Plain.BORROW, deadline(job), line);
  }

  private void giveBackUnused(@Nullable Address lender, @Nullable Loan loan, Job job) {
    if (lender != null && loan != null) {
      jobs.loans.release(jobs.loans.receive(lender, loan, job));
    }
  }

  /** Those that hold their key return to the front of its queue, so the last must go first. */
  private void resumeInOrder(List<Job> sharers) {
    for (int i = sharers.size() - 1; i >= 0; i--) {
      if (sharers.get(i).holdsItsKey()) {
        jobs.resume(sharers.get(i));
      }
    }
    for (Job sharer : sharers) {
      if (!sharer.holdsItsKey()) {
        jobs.resume(sharer);
      }
    }
  }

  private boolean shareOut(@Nullable Address lender, @Nullable Loan loan, List<Job> sharers) {
    if (lender == null || loan == null) {
      return false;
    }
    Borrowed borrowed = jobs.loans.receive(lender, loan, sharers.get(0));
    for (Job sharer : sharers) {
      // The key may have come to this member meanwhile, and a lead may have lost its grant.
      jobs.partners.find(sharer);
      if (borrowed.isFor(sharer)) {
        jobs.addLoan(sharer, borrowed);
      }
    }
    jobs.loans.release(borrowed);
    return true;
  }

  /** A request outlasts its job, since a loan that nobody gives back stalls its key. */
  private static long deadline(Job job) {
    return job.expiresNanos() + Tuning.LONGEST_LOAN_NANOS;
  }
}
