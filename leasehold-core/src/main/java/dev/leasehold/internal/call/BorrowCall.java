package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.txn.Borrower;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks a key's owner for a loan, for a transaction that runs in this member.
 *
 * <p>A request that gets no answer may be lost, or only wait its turn. So it stays out, and a
 * second call asks as well. The first loan to come is used, and any other goes straight back.
 */
final class BorrowCall extends PendingCall {
  /** What the calls for one loan share. */
  private static final class Need {
    final Borrower.Reply listener;
    boolean isOver;

    Need(Borrower.Reply listener) {
      this.listener = listener;
    }

    void end(@Nullable Address lender, @Nullable Loan loan) {
      isOver = true;
      listener.lent(lender, loan);
    }
  }

  private final Ask.Plain ask;
  private final Need need;

  /** When the next call is made, if this one still has no answer. */
  private long askAgainNanos;

  private boolean mayAskAgain = true;

  /** The steady clock when it was last sent. */
  private long askedMillis;

  BorrowCall(Router router, Key key, Ask.Plain ask, Borrower.Reply listener) {
    this(router, key, ask, new Need(listener));
  }

  private BorrowCall(Router router, Key key, Ask.Plain ask, Need need) {
    super(router, key);
    this.ask = ask;
    this.need = need;
  }

  @Override
  Ask ask(Member owner) {
    long nowNanos = router.context.now();
    askedMillis = router.context.steadyClock.millis(nowNanos);
    askAgainNanos = nowNanos + Tuning.RESEND_NANOS + router.peers.slownessNanos(nowNanos);
    return ask;
  }

  @Override
  long lookNanos() {
    boolean mayBeLost = step() == Step.SENT && peer() != null;
    return mayBeLost && mayAskAgain && !need.isOver ? askAgainNanos : Long.MAX_VALUE;
  }

  @Override
  void look(long nowNanos) {
    Address lender = Objects.requireNonNull(callee()).address();
    if (!need.listener.isAwaited()) {
      mayAskAgain = false;
    } else if (router.context.env.mayBeQueued(lender, nowNanos - sentNanos())) {
      askAgainNanos = nowNanos + Tuning.BACKED_UP_LINK_NANOS;
    } else {
      mayAskAgain = false;
      router.start(new BorrowCall(router, key, ask, need), deadlineNanos);
    }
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
    if (!(result instanceof Result.Lent lent)) {
      throw unexpected(result);
    }
    Loan loan = lent.loan();
    Address lender = Objects.requireNonNull(callee()).address();
    router.host.keys.table(key.table()).saw(Value.of(loan.row().value()));
    if (need.isOver) {
      router.context.send(
          lender, new PeerMessage.LoanEnd(key, loan.epoch(), loan.id(), false, null));
    } else {
      need.end(lender, loan.askedAt(askedMillis));
    }
  }

  /** Its transaction holds other keys meanwhile, and so backs off as a whole. */
  @Override
  void overloaded() {
    router.giveUp(this, "");
  }

  @Override
  void giveUp(String reason) {
    if (!need.isOver) {
      need.end(null, null);
    }
  }
}
