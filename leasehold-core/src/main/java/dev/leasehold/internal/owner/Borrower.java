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

    void failed();
  }

  void borrow(Key key, long deadlineNanos, Listener listener);
}
