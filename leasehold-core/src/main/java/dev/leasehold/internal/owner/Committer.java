package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.Loan;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Sends batches to the store, and publishes and answers them once they are durable.
 *
 * <p>A key has one commit out at a time, unless it borrows many keys for each. A commit then takes
 * longer the more it holds, and holds more the longer the last one took, so several overlap. That
 * is safe because each needs the version that the one before it writes.
 */
final class Committer {
  private static final int LOANS_TO_OVERLAP = 32;
  private static final int MOST_OVERLAPPING = 3;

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

  /** Whether a key has an open batch that need not wait for those that are out. */
  boolean maySend(Work work) {
    if (work.open == null || work.sent == null) {
      return work.open != null;
    }
    int out = 0;
    for (Batch batch = work.sent; batch != null; batch = batch.next) {
      out += batch.outOfOrder ? MOST_OVERLAPPING : 1;
    }
    return out < MOST_OVERLAPPING
        && work.open.loans.size() >= LOANS_TO_OVERLAP
        && context.store().keepsOrder();
  }

  void sendOpen(Work work) {
    Batch batch = work.open;
    if (batch == null || work.dropped || !maySend(work)) {
      return;
    }
    work.open = null;
    Entry entry = work.entry;
    Draft draft = work.draft();
    Batch before = work.lastSent();
    Commit.Write own;
    batch.value = draft.value;
    if (before == null) {
      work.sent = batch;
      own = seal(draft, entry.epoch, entry.version, entry.committed());
    } else {
      before.next = batch;
      own = seal(draft, entry.epoch, before.own().row().version(), before.value);
      // The key may never show a value between such commits. This one proves its own.
      Result found = new Result.Found(draft.value);
      work.heldReads.forEach(read -> batch.await(read, found));
      work.heldReads.clear();
    }
    if (batch.loans.isEmpty()) {
      entry.showBriefly(context.env.clock());
    } else {
      // A lender that gives up reloads its key, and may show this commit before we hear of it.
      entry.hide();
    }
    prepare(batch, own);
    send(work, batch);
  }

  /** Sends a transaction that has borrowed all of its keys. */
  void sendBorrowed(Batch batch) {
    prepare(batch, null);
    batch.send(
        context,
        landed -> {
          if (landed) {
            batch.answer(context, jobs);
          } else {
            batch.abandon(context, jobs, null);
          }
        });
  }

  private void prepare(Batch batch, Commit.@Nullable Write own) {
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
    batch.commit = new Commit(context.self().id(), context.nextNumber(), showOldMillis, writes);
    context.count(Counters.Counter.COMMITS);
  }

  private void send(Work work, Batch batch) {
    boolean overlaps = work.sent != batch;
    batch.send(
        context,
        landed -> {
          if (landed) {
            landed(work, batch);
          } else if (!overlaps) {
            ownership.fence(work);
          } else {
            batch.outOfOrder = true;
            if (work.sent == batch) {
              send(work, batch);
            }
          }
        });
  }

  /** Those before it have landed too, whatever became of their replies. */
  private void landed(Work work, Batch last) {
    Batch batch;
    do {
      batch = Objects.requireNonNull(work.sent);
      work.sent = batch.next;
      work.draft().ledger.committed(batch.own());
      if (work.sent == null) {
        entries.publish(work.entry, batch.own().row().version(), batch.value);
      }
      batch.answer(context, jobs);
    } while (batch != last);
    if (work.sent != null && work.sent.outOfOrder) {
      send(work, work.sent);
    }
    agenda.wake(work);
  }

  private Commit.Write seal(Draft draft, long epoch, long version, Value stored) {
    return draft.ledger.seal(
        draft.key,
        epoch,
        version + 1,
        context.store().takesPatches() ? stored : null,
        draft.value,
        context.env.clock().wallMillis());
  }
}
