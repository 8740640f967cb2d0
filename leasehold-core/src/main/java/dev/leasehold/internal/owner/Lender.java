package dev.leasehold.internal.owner;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Row;

/** Lends owned keys to transactions, holding their reads and writes back until each loan ends. */
final class Lender {
  private static final long QUIET_BORROWER_NANOS = 100 * Timing.MILLISECOND_NANOS;

  /** A borrower that still talks gets longer, so that a slow store does not fence every loan. */
  static final long MAX_LOAN_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Ownership ownership;

  Lender(Context context, Entries entries, Agenda agenda, Ownership ownership) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.ownership = ownership;
  }

  /** Lends a settled key. */
  Loan lend(Work work, Address borrower) {
    Entry entry = work.entry;
    entry.hide();
    work.loan = context.nextNumber();
    work.borrower = borrower;
    work.heldSinceNanos = context.now();
    context.count(Counters.Counter.LOANS);
    return new Loan(
        work.key,
        entry.epoch,
        work.loan,
        work.draft().ledger.row(entry.version, entry.committed()));
  }

  void ended(PeerMessage.LoanEnd end) {
    Entry entry = entries.get(end.key());
    Work work = entry == null ? null : entry.work;
    if (work == null || work.entry.epoch != end.epoch() || work.loan != end.loan()) {
      return;
    }
    if (end.inDoubt()) {
      ownership.fence(work);
      return;
    }
    work.endLoan(context.now());
    Row row = end.committed();
    if (row == null) {
      work.entry.publish(work.entry.committed());
    } else {
      work.replaceLedger(entries, row.ledger());
      work.wrote(context.nextNumber());
      entries.publish(work.entry, row.version(), Value.of(row.value()));
    }
    agenda.wake(work);
  }

  /**
   * Takes back a key whose borrower has gone quiet. Its commit may land yet, so the key is fenced.
   * That voids all that shares the commit, so a borrower gets longer while all peers are slow.
   */
  void tick(Work work, long nowNanos) {
    if (work.borrower != null
        && (context.peers.quietNanos(work.borrower, work.heldSinceNanos, nowNanos)
                > QUIET_BORROWER_NANOS + context.peers.slownessNanos()
            || nowNanos - work.heldSinceNanos > MAX_LOAN_NANOS)) {
      ownership.fence(work);
    }
  }
}
