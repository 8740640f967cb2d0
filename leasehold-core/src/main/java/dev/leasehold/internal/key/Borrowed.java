package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Row;
import org.jspecify.annotations.Nullable;

/** A key that this member holds on loan. */
public record Borrowed(Address lender, Loan loan, Draft draft) {
  public Borrowed(Address lender, Loan loan) {
    this(lender, loan, new Draft(loan.key(), Value.of(loan.row().value()), loan.row().ledger()));
  }

  /** Gives the key back with the row that was committed, which may have held only a patch. */
  void landed(Context context, Row sent) {
    end(
        context,
        false,
        new Row(sent.version(), sent.newestRequestMillis(), sent.ledger(), draft.value.bytes()));
  }

  /** Gives the key back, with its new row if a commit has landed. */
  void end(Context context, boolean inDoubt, @Nullable Row committed) {
    context.send(
        lender, new PeerMessage.LoanEnd(loan.key(), loan.epoch(), loan.id(), inDoubt, committed));
  }
}
