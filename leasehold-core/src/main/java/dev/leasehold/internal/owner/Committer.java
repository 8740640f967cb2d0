package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends batches to the store, and publishes and answers them once they are durable. */
final class Committer {
  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Ownership ownership;

  Committer(Context context, Entries entries, Agenda agenda, Jobs jobs, Ownership ownership) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.jobs = jobs;
    this.ownership = ownership;
  }

  /** Sends a key's open batch, unless an earlier one is still out. */
  void sendOpen(Work work) {
    Batch batch = work.open;
    if (batch == null || work.sent != null || work.dropped) {
      return;
    }
    work.open = null;
    work.sent = batch;
    Entry entry = work.entry;
    Draft draft = work.draft();
    Value value = draft.value;
    Commit.Write own = seal(draft, entry.epoch, entry.version, entry.committed());
    if (batch.loans.isEmpty()) {
      entry.showBriefly(context.env.clock());
    } else {
      // A lender that gives up reloads its key, and may show this commit before we hear of it.
      entry.hide();
    }
    send(
        batch,
        own,
        () -> {
          work.sent = null;
          draft.ledger.committed();
          entries.publish(entry, own.row().version(), value);
          agenda.wake(work);
        },
        () -> ownership.fence(work));
  }

  /** Sends a transaction that has borrowed all of its keys. */
  void sendBorrowed(Batch batch) {
    send(batch, null, () -> {}, () -> batch.abandon(context, jobs, null));
  }

  private void send(Batch batch, Commit.@Nullable Write own, Runnable publish, Runnable rejected) {
    List<Commit.Write> writes = new ArrayList<>(batch.loans.size() + 1);
    if (own != null) {
      writes.add(own);
    }
    for (Borrowed borrowed : batch.loans) {
      Loan loan = borrowed.loan();
      writes.add(
          seal(borrowed.draft(), loan.epoch(), loan.row().version(), Value.of(loan.row().value())));
    }
    int showOldMillis = batch.loans.isEmpty() ? Timing.SHOW_OLD_VALUE_MILLIS : 0;
    Commit commit = new Commit(context.self().id(), context.nextNumber(), showOldMillis, writes);
    context.count(Counters.Counter.COMMITS);
    int failures = context.failures();
    batch.sentNanos = context.now();
    batch.call =
        context
            .store()
            .commit(
                commit,
                landed -> {
                  if (context.failures() != failures) {
                    return;
                  }
                  if (!landed) {
                    rejected.run();
                    return;
                  }
                  publish.run();
                  int firstLoan = writes.size() - batch.loans.size();
                  for (int i = 0; i < batch.loans.size(); i++) {
                    batch.loans.get(i).landed(context, writes.get(firstLoan + i).row());
                  }
                  for (Batch.Waiter waiter : batch.waiters) {
                    jobs.answer(waiter.job(), waiter.result());
                  }
                });
  }

  private Commit.Write seal(Draft draft, long epoch, long version, Value stored) {
    return draft.ledger.seal(
        draft.key,
        epoch,
        version + 1,
        context.store().takesPatches() ? stored : null,
        draft.value,
        context.env.clock().wallMillis(),
        context.store().canErase());
  }
}
