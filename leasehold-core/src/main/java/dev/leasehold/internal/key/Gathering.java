package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How far a transaction has got in bringing its keys together. A write to one key has none. */
public final class Gathering {
  /** The keys that it has borrowed so far. */
  List<Borrowed> loans = List.of();

  /** Its other keys that this member owns, and that it therefore need not borrow. */
  List<KeyState> partners = List.of();

  /** Whether its values pass a transaction's limit. It then needs only its lead, to fail on. */
  boolean oversize;

  /** What it has taken of the room for large transactions' keys. */
  long keysBytes;

  private final Job job;

  private boolean metConflict;
  private int turns;
  private int unheldWaits;

  /** All loans that it has had, including those that it has given back. */
  private int loansSeen;

  private long loanBytesSeen;

  Gathering(Job job) {
    this.job = job;
  }

  /** Returns the keys that it needs, in its caller's order. */
  public List<Key> neededKeys() {
    return oversize ? List.of(job.key()) : ((Ask.Run) job.ask()).keys();
  }

  /** Returns the keys that it has yet to borrow. */
  public List<Key> missingLoans() {
    if (!loans.isEmpty()) {
      loans.removeIf(borrowed -> borrowed.closed);
    }
    List<Key> keys = neededKeys();
    int count = keys.size() - (job.borrowsAll() ? 0 : 1) - loans.size() - partners.size();
    if (count == 0) {
      return List.of();
    }
    List<Key> missing = new ArrayList<>(count);
    for (Key key : keys) {
      if ((job.borrowsAll() || !key.equals(job.key()))
          && loan(key) == null
          && partner(key) == null) {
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

  /** Whether it has any use for a loan of this key. */
  boolean lacks(Key key) {
    return loan(key) == null && partner(key) == null && (!oversize || key.equals(job.key()));
  }

  void add(Borrowed borrowed) {
    loans = loans.isEmpty() ? new ArrayList<>(2) : loans;
    loans.add(borrowed);
    loansSeen++;
    loanBytesSeen += borrowed.draft.value.size();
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
    Entry lead = job.entry();
    return Math.max(
        keysBytes / neededKeys().size(), lead != null && lead.loaded() ? lead.size() : 0);
  }

  /** Whether a loan was refused since it last waited for one, so that it must wait for the next. */
  public boolean hasMetConflict() {
    return metConflict;
  }

  public void metConflict(boolean met) {
    metConflict = met;
  }

  /** Returns how often it has been at the front of a queue. */
  public int turns() {
    return turns;
  }

  public void takeTurn() {
    turns++;
  }

  /** Counts a wait for which it could let go of its own key, and returns how many came before. */
  public int countUnheldWait() {
    return unheldWaits++;
  }
}
