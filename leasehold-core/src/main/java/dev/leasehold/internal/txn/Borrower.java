package dev.leasehold.internal.txn;

import dev.leasehold.internal.key.Borrowed;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.store.Key;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gathers the keys of a transaction that runs here, one after another in their order. */
public final class Borrower {
  /** Finds a key's owner and asks it for a loan. The calling half of the member does that. */
  @FunctionalInterface
  public interface Requests {
    /** {@code reply} gets null if no loan came in time. */
    void borrow(Key key, long deadlineNanos, Consumer<@Nullable Borrowed> reply);
  }

  private final Jobs jobs;
  private final Requests requests;

  public Borrower(Jobs jobs, Requests requests) {
    this.jobs = jobs;
    this.requests = requests;
  }

  /** Keys are taken in their order, the owned one too: later ones are borrowed once it is held. */
  public static boolean borrowsBeforeQueueing(Job job) {
    Key missing = job.missingLoan();
    return missing != null
        && (job.borrowsAll() || job.holdsItsKey() || missing.compareTo(job.key()) < 0);
  }

  /** Borrows a transaction's next key. The key that it runs on goes on working meanwhile. */
  public void borrowNext(Job job) {
    Key key = Objects.requireNonNull(job.missingLoan());
    jobs.giveBackAfter(job, key);
    // The request outlasts its job, since a loan that nobody gives back stalls its key.
    requests.borrow(
        key,
        job.expiresNanos + Tuning.LONGEST_LOAN_NANOS,
        borrowed -> {
          if (borrowed == null) {
            jobs.answer(job, Result.Plain.OVERLOADED);
            return;
          }
          jobs.addLoan(job, borrowed);
          if (job.isAnswered()) {
            jobs.giveBackKeys(job);
          } else {
            jobs.resume(job);
          }
        });
  }
}
