package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The keys that this member has on loan. Transactions share a loan: each sees what the one before
 * it left, as with an owned key, and commits with it or after it. To the lender it is one loan,
 * which ends with the newest row.
 */
public final class Loans {
  /** A loan that others wait for takes on no more transactions after so many commits. */
  private static final int SHARED_COMMITS = 2;

  private static final int BUSY_USES = 8;
  private static final int MOST_RETURNED = 8;

  private final Context context;
  private final Map<Key, Borrowed> newest = new LinkedHashMap<>();

  /**
   * Busy loans that have just ended. The next loan of such a key goes on with what they knew of its
   * archive; otherwise every transaction that had queued meanwhile would have to look there.
   */
  private final Map<Key, Borrowed> returned = new HashMap<>();

  private final Timer forgetting = Timer.of(unused -> returned.clear());
  private final Timer reminder = Timer.of(this::remindLenders);

  Loans(Context context) {
    this.context = context;
  }

  /** Takes a loan for a job's key. The caller is its first user, and must {@link #release} it. */
  public Borrowed receive(Address lender, Loan loan, Job job) {
    return keep(open(lender, loan, job));
  }

  /**
   * Opens the loans that came with a call, which may then run on them. It must next join a series,
   * or get a job.
   */
  public void openFor(Arrival call, List<Loan> lent) {
    call.loans = new ArrayList<>(lent.size());
    for (int i = 0; i < lent.size(); i++) {
      call.loans.add(open(call.from, lent.get(i), null));
    }
  }

  private Borrowed open(Address lender, Loan loan, @Nullable Job job) {
    Borrowed borrowed = new Borrowed(lender, loan, job, context.recentNanos());
    Borrowed last = returned.isEmpty() ? null : returned.remove(loan.key());
    if (last != null && last.version() == loan.row().version()) {
      borrowed.draft.ledger.learnFrom(last.draft.ledger);
    }
    return borrowed;
  }

  /** Does the rest of what {@link #receive} does, for a loan that is open. */
  Borrowed keep(Borrowed borrowed) {
    borrowed.users = 1;
    newest.put(borrowed.loan.key(), borrowed);
    if (!reminder.isSet()) {
      context.timers.set(reminder, borrowed.sinceNanos + Tuning.PING_NANOS);
    }
    return borrowed;
  }

  /**
   * Tells the lenders of slow loans that this member lives. Over a long link, the answers to their
   * own pings come after they have taken their keys back.
   */
  private void remindLenders(long nowNanos) {
    if (newest.isEmpty() || !context.joined()) {
      return;
    }
    // A loan stays here for as long as the store is down, but its lender waits no longer than this.
    long lapsedNanos = Tuning.LONGEST_LOAN_NANOS + 2 * context.settings.timeoutNanos();
    Set<Address> told = new HashSet<>();
    for (Borrowed borrowed : newest.values()) {
      long ageNanos = nowNanos - borrowed.sinceNanos;
      if (context.isSelf(borrowed.lender)
          || (!borrowed.draft.isClean() && ageNanos > lapsedNanos)) {
        continue;
      }
      if (ageNanos >= Tuning.PING_NANOS / 2 && told.add(borrowed.lender)) {
        context.send(borrowed.lender, new PeerMessage.Ping());
      }
      context.timers.setBy(reminder, nowNanos + Tuning.PING_NANOS);
    }
  }

  /** Returns the newest state of a key that is on loan here, whether or not it may be shared. */
  public @Nullable Draft draft(Key key) {
    Borrowed borrowed = newest.get(key);
    return borrowed == null ? null : borrowed.draft;
  }

  /** Returns a loan of the key that a job may share, if there is one. */
  public @Nullable Borrowed shareable(Key key, Job job) {
    Borrowed borrowed = newest.get(key);
    return borrowed != null
            && !borrowed.closed
            && borrowed.isFor(job)
            && (takesMore(borrowed) || isOwedTo(job, borrowed))
        ? borrowed
        : null;
  }

  /**
   * Ending a loan that is in use stops a thread's transactions for a commit, so it lasts while it
   * keeps nobody waiting.
   */
  private boolean takesMore(Borrowed borrowed) {
    long ageNanos = context.now() - borrowed.sinceNanos;
    return !borrowed.wantedBack
        ? ageNanos < Tuning.UNWANTED_LOAN_NANOS
        : borrowed.commits < SHARED_COMMITS && ageNanos < Tuning.SHARED_LOAN_NANOS;
  }

  /**
   * Members that borrow a lead take turns at it, and a turn serves all that waited for it. The next
   * loan would need each of their look-ups again.
   */
  private boolean isOwedTo(Job job, Borrowed borrowed) {
    return job.borrowsAll() && job.queuedNanos() <= borrowed.sinceNanos && !isOld(borrowed);
  }

  public void wantedBack(PeerMessage.WantedBack wanted) {
    Borrowed borrowed = newest.get(wanted.key());
    if (borrowed != null && borrowed.loan.id() == wanted.loan()) {
      borrowed.wantedBack = true;
      for (Job follower : borrowed.followers) {
        if (follower.waitsForEarlier()
            && !follower.loans().isEmpty()
            && follower.loans().remove(borrowed)) {
          release(borrowed);
        }
      }
    }
  }

  /**
   * Lets a job that waits for its thread's earlier write keep its loans only until another call
   * wants them. That wait ignores the order of keys, and so could be part of a cycle.
   */
  void keepUntilWanted(Job job) {
    for (int i = job.loans().size() - 1; i >= 0; i--) {
      Borrowed borrowed = job.loans().get(i);
      if (borrowed.wantedBack) {
        release(job.loans().remove(i));
      } else if (borrowed.followers.isEmpty()) {
        borrowed.followers = new ArrayList<>(List.of(job));
      } else {
        borrowed.followers.add(job);
      }
    }
  }

  /**
   * Closes the loans of a job that is about to run, if slow transactions have long had them. The
   * lender would take its key back in the end, and void all that had run on it.
   */
  public void closeOld(Job job) {
    for (int i = 0; i < job.loans().size() && !job.hasRunAside(); i++) {
      Borrowed borrowed = job.loans().get(i);
      if (isOld(borrowed)) {
        borrowed.closed = true;
        if (borrowed.draft.isClean()) {
          giveBack(borrowed);
        }
      }
    }
  }

  private boolean isOld(Borrowed borrowed) {
    return borrowed.uses > 0 && context.now() - borrowed.sinceNanos > Tuning.OLD_LOAN_NANOS;
  }

  /** Keeps other leads' transactions off the loans of a job whose code is about to run aside. */
  public void reserveFor(Job job) {
    job.loans().forEach(borrowed -> borrowed.soleLead = job.key());
  }

  /**
   * Keeps asking for more time for a job's loans while its code runs, until its deadline. Decoding
   * and encoding a transaction's values can take longer than any loan lasts otherwise.
   */
  public void extendWhileComputing(Job job, BooleanSupplier hangs) {
    if (job.stage() != Stage.COMPUTING || job.loans().isEmpty()) {
      return;
    }
    long nowNanos = context.now();
    for (Borrowed borrowed : job.loans()) {
      if (!borrowed.closed && nowNanos - borrowed.sinceNanos >= Tuning.EXTEND_LOAN_NANOS) {
        Loan loan = borrowed.loan;
        context.send(
            borrowed.lender,
            new PeerMessage.ExtendLoan(loan.key(), loan.id(), hangs.getAsBoolean()));
      }
    }
    context.timers.set(
        Timer.of(unused -> extendWhileComputing(job, hangs)), nowNanos + Tuning.EXTEND_LOAN_NANOS);
  }

  /** Hears that a batch with a loan has landed, with this row for it. */
  void landed(Borrowed borrowed, Row row) {
    borrowed.landed(row);
    if (borrowed.closed && borrowed.draft.isClean()) {
      giveBack(borrowed);
    }
    release(borrowed);
  }

  /** Lets go of a loan, which goes back if nothing else uses it. */
  public void release(Borrowed borrowed) {
    if (--borrowed.users == 0) {
      giveBack(borrowed);
    }
  }

  /** Ends a loan of which every change has landed. */
  private void giveBack(Borrowed borrowed) {
    if (borrowed.ended) {
      return;
    }
    end(borrowed, false);
    if (borrowed.uses >= BUSY_USES && returned.size() < MOST_RETURNED) {
      returned.put(borrowed.loan.key(), borrowed);
      context.timers.setBy(forgetting, context.now() + Tuning.LONGEST_LOAN_NANOS);
    }
  }

  /**
   * Gives a key back, whoever still has it. Changes that have not landed are lost.
   *
   * @param inDoubt whether a commit with it is out, and may still land
   */
  void end(Borrowed borrowed, boolean inDoubt) {
    if (borrowed.ended) {
      return;
    }
    borrowed.ended = true;
    borrowed.closed = true;
    Loan loan = borrowed.loan;
    newest.remove(loan.key(), borrowed);
    if (newest.isEmpty()) {
      context.timers.cancel(reminder);
    }
    if (borrowed.foreignUses > 1 && context.joined() && !context.isSelf(borrowed.lender)) {
      context.send(
          borrowed.lender,
          new PeerMessage.UsedTogether(loan.key(), context.self().id(), borrowed.foreignUses));
    }
    context.send(
        borrowed.lender,
        new PeerMessage.LoanEnd(
            loan.key(), loan.epoch(), loan.id(), inDoubt, inDoubt ? null : borrowed.landed));
  }
}
