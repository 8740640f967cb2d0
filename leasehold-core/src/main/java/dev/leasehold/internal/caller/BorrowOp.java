package dev.leasehold.internal.caller;

import dev.leasehold.internal.owner.Borrower;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.Objects;

/** Asks a key's owner for a loan, for a transaction that runs in this member. */
final class BorrowOp extends Op {
  private final Borrower.Listener listener;

  BorrowOp(Key key, Borrower.Listener listener) {
    super(key);
    this.listener = listener;
  }

  @Override
  Ask ask(Router router, Member owner) {
    return Ask.Plain.BORROW;
  }

  /** The first copy's loan would go unused, and stall the key until it timed out. */
  @Override
  boolean repeatable() {
    return false;
  }

  /**
   * A loan that comes after its call was given up is left to time out. It could be a repeat of one
   * that is in use, so it must not be sent back as unused.
   */
  @Override
  void answered(Router router, Result result) {
    router.end(this);
    if (result instanceof Result.Lent lent) {
      listener.lent(Objects.requireNonNull(callee).address(), lent.loan());

    } else {
      throw unexpected(result);
    }
  }

  @Override
  void giveUp(String reason) {
    listener.failed();
  }
}
