package dev.leasehold.internal.caller;

import dev.leasehold.internal.owner.Borrower;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.Objects;

/** Asks a key's owner for a loan, for a transaction that runs in this member. */
final class BorrowOp extends Op {
  private final boolean mayWait;
  private final Borrower.Listener listener;

  BorrowOp(Key key, boolean mayWait, Borrower.Listener listener) {
    super(key);
    this.mayWait = mayWait;
    this.listener = listener;
  }

  @Override
  Ask ask(Router router, Member owner) {
    return mayWait ? Ask.Plain.BORROW : Ask.Plain.BORROW_IF_FREE;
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
    } else if (result == Result.Plain.CONFLICT) {
      listener.taken();
    } else {
      throw unexpected(result);
    }
  }

  @Override
  void giveUp(String reason) {
    listener.failed();
  }
}
