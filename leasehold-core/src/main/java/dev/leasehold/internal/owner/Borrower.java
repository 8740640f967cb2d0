package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.store.Key;

/** Finds a key's owner and asks it for a loan. The caller's half of the member does that. */
@FunctionalInterface
public interface Borrower {
  /** Hears how a request for a loan ended. */
  interface Listener {
    void lent(Address lender, Loan loan);

    /** The key is lent to another, and the request was not to wait. */
    void taken();

    void failed();
  }

  void borrow(Key key, boolean mayWait, long deadlineNanos, Listener listener);
}
