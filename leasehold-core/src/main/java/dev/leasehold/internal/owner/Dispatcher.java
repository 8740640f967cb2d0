package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Takes each key's jobs in order, as far as the key's state allows. */
final class Dispatcher {

  private static final int BACKED_UP_BORROWERS = 16;
  private static final long BACKED_UP_NANOS = 150 * Timing.MILLISECOND_NANOS;

  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Ownership ownership;
  private final Lender lender;
  private final Borrower borrower;
  private final Committer committer;
  private final Writer writer;
  private final List<Work> toCommit = new ArrayList<>();

  Dispatcher(
      Context context,
      Entries entries,
      Agenda agenda,
      Jobs jobs,
      Ownership ownership,
      Procedures procedures,
      Lender lender,
      Borrower borrower) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.jobs = jobs;
    this.ownership = ownership;
    this.lender = lender;
    this.borrower = borrower;
    committer = new Committer(context, entries, agenda, jobs, ownership);
    writer = new Writer(context, entries, agenda, jobs, procedures, committer, this::submit);
  }

  /** Puts a job in line, for the first time or after a loan or a look-up. */
  void submit(Job job) {
    Entry entry = entries.get(job.key());
    if (!context.joined() || (entry == null && !job.borrowsAll())) {
      jobs.answer(job, new Result.Redirect(context.hints.use(job.key()), false, false));
    } else if (borrowsBeforeQueueing(job)) {
      borrow(job);
    } else if (entry == null || job.borrowsAll()) {
      writer.run(job, (Ask.Write) job.ask(), null);
    } else {
      enqueue(job, agenda.open(job.key(), entry));
    }
  }

  /** Keys are taken in their order, the owned one too: later ones are borrowed once it is held. */
  private static boolean borrowsBeforeQueueing(Job job) {
    Key missing = job.missingLoan();
    return missing != null
        && (job.borrowsAll() || job.held != null || missing.compareTo(job.key()) < 0);
  }

  private void enqueue(Job job, Work work) {
    if (job.ask() == Ask.Plain.READ) {
      work.heldReads.add(job);
    } else if (job.ask() instanceof Ask.Swap swap && work.reservedBy == job.forward.fromMember()) {
      // The others are waiting for this one, and a reserved key is never lent.
      writer.run(job, swap, work);
      if (swap.endsReservation()) {
        work.endReservation(context.now());
        work.swapCame(true);
      }
    } else if (job.held == work) {
      job.queuedNanos = context.now();
      work.queue.addFirst(job);
    } else if (job.ask() == Ask.Plain.BORROW && isBackedUp(work)) {
      jobs.answer(job, Result.Plain.OVERLOADED);
    } else {
      if (job.ask() instanceof Ask.Swap swap && swap.after() != 0 && swap.endsReservation()) {
        work.swapCame(false);
      } else if (job.ask() == Ask.Plain.RESERVE) {
        dropEarlierReserve(job, work);
      }
      // A hold that it still has is on an entry that has since been dropped.
      jobs.unhold(job);
      if (work.loan != 0 || work.borrowers > 0) {
        jobs.giveBackAfter(job, job.key());
      }
      work.borrowers += job.ask() == Ask.Plain.BORROW ? 1 : 0;
      job.queuedNanos = context.now();
      work.queue.add(job);
    }
  }

  /** A key can be lent only once for each commit, so its queue can grow while all else is idle. */
  private boolean isBackedUp(Work work) {
    return work.borrowers > BACKED_UP_BORROWERS
        && context.now() - work.queue.element().queuedNanos > BACKED_UP_NANOS;
  }

  /**
   * A member has one request for a reservation out on a key, so an earlier one has been given up.
   * It would hold the key in its turn for a caller that no longer listens.
   */
  private void dropEarlierReserve(Job job, Work work) {
    for (Job queued : work.queue) {
      if (queued.ask() == Ask.Plain.RESERVE
          && queued.forward.fromMember() == job.forward.fromMember()
          && queued.forward.call() < job.forward.call()) {
        jobs.answer(queued, Result.Plain.EXPIRED);
      }
    }
  }

  /** Looks at every key that is due, and returns whether there was any. */
  boolean advance() {
    boolean any = false;
    for (Work work = agenda.next(); work != null; work = agenda.next()) {
      any = true;
      if (work.entry.loaded()) {
        answerReads(work);
        runQueue(work);
        if (work.dropped) {
          continue;
        }
        if (work.reservedBy != 0 && work.queue.size() > 1) {
          context.env.hurry();
        }
        if (work.open != null && work.sent == null) {
          toCommit.add(work);
        } else if (work.idle()) {
          work.retire(entries);
          agenda.remove(work);
        }
      }
    }
    return any;
  }

  /** Sends the open batches. It comes last in a turn, so that all of the turn's writes fold in. */
  void commit() {
    toCommit.forEach(committer::sendOpen);
    toCommit.clear();
  }

  void tick(Work work, long nowNanos) {
    if (work.reservedBy != 0 && nowNanos >= work.reservedUntilNanos) {
      work.endReservation(nowNanos);
      agenda.wake(work);
    }
    if (work.swapDueNanos != 0 && nowNanos >= work.swapDueNanos) {
      work.swapDueNanos = 0;
      agenda.wake(work);
    }
    if (!work.queue.isEmpty() || !work.heldReads.isEmpty()) {
      while (!work.queue.isEmpty() && work.queue.element().answered) {
        dequeue(work);
      }
      work.heldReads.removeIf(job -> job.answered);
      agenda.wake(work);
    }
  }

  private void answerReads(Work work) {
    if (work.heldReads.isEmpty()) {
      return;
    }
    Clock clock = context.env.clock();
    Value value = work.entry.peek(clock);
    if (value != null || !work.entry.lease().holds(clock.nanos(), clock.wallMillis())) {
      Result result = value == null ? Result.Plain.NO_LEASE : new Result.Found(value);
      work.heldReads.forEach(job -> jobs.answer(job, result));
      work.heldReads.clear();
    }
  }

  private void runQueue(Work work) {
    while (!work.dropped && work.loan == 0 && work.reservedBy == 0 && work.aside == null) {
      Job job = work.queue.peek();
      if (work.heir != null && (job == null || work.jobsBeforeHeir <= 0)) {
        if (work.settled()) {
          ownership.handOver(work, work.heir, work.heirReason);
        }
        return;
      }
      if (job == null || !(job.answered || isReady(job, work))) {
        return;
      }
      dequeue(work);
      if (!job.answered) {
        start(job, work);
      }
    }
  }

  private static void dequeue(Work work) {
    work.borrowers -= work.queue.remove().ask() == Ask.Plain.BORROW ? 1 : 0;
    work.jobsBeforeHeir--;
  }

  private boolean isReady(Job job, Work work) {
    if (job.ask() instanceof Ask.Write) {
      return work.open == null || !work.open.full();
    }
    if (job.ask() == Ask.Plain.BORROW) {
      return work.settled() && work.holds == 0;
    }
    return job.ask() == Ask.Plain.RESERVE
        || work.settled()
        || (job.ask() == Ask.Plain.TAKE && context.isSelf(job.from));
  }

  private void start(Job job, Work work) {
    if (job.ask() instanceof Ask.Write write) {
      // A transaction keeps its place while it is away for a loan.
      if (write instanceof Ask.Run run && run.keys().size() > 1) {
        jobs.hold(job, work);
      }
      if (job.missingLoan() == null) {
        writer.run(job, write, work);
      } else {
        borrow(job);
      }
      return;
    }
    switch ((Ask.Plain) job.ask()) {
      case RESERVE -> reserve(job, work);
      case BORROW -> jobs.answer(job, new Result.Lent(lender.lend(work, job.from)));
      case TAKE -> {
        if (context.isSelf(job.from)) {
          jobs.answer(job, Result.Plain.OK);
        } else {
          ownership.handOver(work, job.caller(), Reason.PREFERRED);
          jobs.answer(job, new Result.Redirect(job.caller(), false, false));
        }
      }
      case RELEASE -> {
        ownership.release(work.key, work.entry, Reason.RELEASED);
        jobs.answer(job, Result.Plain.OK);
      }
      case READ -> throw new IllegalStateException("A read is never queued");
    }
  }

  private void reserve(Job job, Work work) {
    long nowNanos = context.now();
    long untilNanos = nowNanos + work.reservationNanos;
    if (untilNanos + work.reservationNanos > job.expiresNanos && !work.queue.isEmpty()) {
      // A long queue's head is always about to time out, and would hold the key for nothing.
      jobs.answer(job, Result.Plain.EXPIRED);
      return;
    }
    work.reservedBy = job.forward.fromMember();
    work.heldSinceNanos = nowNanos;
    work.reservedUntilNanos = untilNanos;
    work.swapDueNanos = Math.max(work.swapDueNanos, job.expiresNanos);
    jobs.answer(job, new Result.Reserved(work.entry.lastWrite, work.draft().value));
  }

  /** Borrows a transaction's next key. The key that it runs on goes on working meanwhile. */
  private void borrow(Job job) {
    Key key = Objects.requireNonNull(job.missingLoan());
    jobs.giveBackAfter(job, key);
    // The request outlasts its job, since a loan that nobody gives back stalls its key.
    borrower.borrow(
        key,
        job.expiresNanos + Lender.MAX_LOAN_NANOS,
        new Borrower.Listener() {
          @Override
          public void lent(Address from, Loan loan) {
            jobs.addLoan(job, new Borrowed(from, loan));
            if (job.answered) {
              jobs.giveBackLoans(job);
            } else {
              submit(job);
            }
          }

          @Override
          public void failed() {
            jobs.answer(job, Result.Plain.OVERLOADED);
          }
        });
  }
}
