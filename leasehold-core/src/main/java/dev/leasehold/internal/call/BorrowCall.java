package dev.leasehold.internal.call;

import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Objects;

/** Asks a key's owner for a loan, for a transaction that runs in this member. */
final class BorrowCall extends PendingCall {
  private final Ask.Plain ask;
  private final Borrower.Reply listener;

  /** The steady clock when it was last sent. */
  private long askedMillis;

  BorrowCall(Router router, Key key, Ask.Plain ask, Borrower.Reply listener) {
    super(router, key);
    this.ask = ask;
    this.listener = listener;
  }

  @Override
  Ask ask(Member owner) {
    askedMillis = router.context.steadyClock.millis(router.context.now());
    return ask;
  }

  /** The first copy's loan would go unused, and stall the key until it timed out. */
  @Override
  boolean isRepeatable() {
    return false;
  }

  /**
   * A loan that comes after its call was given up is left to time out. It could be a repeat of one
   * that is in use, so it must not be sent back as unused.
   */
  @Override
  void answered(Result result) {
    router.end(this);
    if (result instanceof Result.Lent lent) {
      router.host.keys.table(key.table()).saw(Value.of(lent.loan().row().value()));
      listener.lent(Objects.requireNonNull(callee()).address(), lent.loan().askedAt(askedMillis));
    } else {
      throw unexpected(result);
    }
  }

  /** Its transaction holds other keys meanwhile, and so backs off as a whole. */
  @Override
  void overloaded() {
    router.giveUp(this, "");
  }

  @Override
  void giveUp(String reason) {
    listener.lent(null, null);
  }
}
