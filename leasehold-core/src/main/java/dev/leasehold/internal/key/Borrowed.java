package dev.leasehold.internal.key;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key that this member holds on loan, for the transactions that run here. */
public final class Borrowed {
  public final Draft draft;

  public final Address lender;

  /** Whether its lender has been asked for the key itself. */
  public boolean invited;

  final Loan loan;

  /** The one lead whose transactions may share it, or null; see {@link Job#soleLead}. */
  @Nullable Key soleLead;

  final boolean leadIsBorrowed;

  final long sinceNanos;

  /** The waiting jobs and the batches that have it. The last to let go ends the loan. */
  int users;

  /** Whether calls are waiting for it at its lender. */
  boolean wantedBack;

  /** Whether no transaction may run on it any more, and whether it has been given back. */
  boolean closed;

  boolean ended;

  /** The jobs that have had it while they waited for an earlier write of their thread. */
  List<Job> followers = List.of();

  /** The transactions that have run on it. */
  int uses;

  /** How many more of its transactions came from other members than from its lender. */
  int foreignUses;

  int commits;

  /** The value that the store has, and the one in the commit that is out. */
  Value stored;

  Value sent;

  /** The row of its last commit that has landed; null if none has. */
  @Nullable Row landed;

  /** {@code first} is null if a call with no job has it first, whose lead is then served here. */
  Borrowed(Address lender, Loan loan, @Nullable Job first, long nowNanos) {
    this.lender = lender;
    this.loan = loan;
    soleLead = first == null ? null : first.soleLead();
    leadIsBorrowed = first != null && first.borrowsAll();
    sinceNanos = nowNanos;
    stored = Value.of(loan.row().value());
    sent = stored;
    draft = new Draft(loan.key(), stored, loan.row().ledger(), loan.row().version());
  }

  /** Whether a job may commit with the others that have it. */
  public boolean isFor(Job job) {
    return job.borrowsAll() == leadIsBorrowed
        && (soleLead == null ? job.soleLead() == null : soleLead.equals(job.key()));
  }

  /** Most loans are used once, and their objects would only be copied by a collection. */
  void keepOnlyBytes() {
    stored = stored.undecoded();
    sent = stored;
    draft.value = draft.value.undecoded();
  }

  /** Returns the version that the store has. */
  long version() {
    return (landed == null ? loan.row() : landed).version();
  }

  /** Notes that the commit which is out has landed. Its row may have held only a patch. */
  void landed(Row row) {
    draft.sent = null;
    stored = sent;
    landed = new Row(row.version(), row.newestRequestMillis(), row.ledger(), stored.bytes());
    draft.ledger.committed();
  }
}
