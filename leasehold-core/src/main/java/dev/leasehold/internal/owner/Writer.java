package dev.leasehold.internal.owner;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Sideline;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.ArchiveCache;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a write on its keys' newest state, unless a receipt shows that it has run before. Refusals
 * and failures commit like any other outcome: that validates what they saw, and binds a late copy.
 */
final class Writer {
  private final Context context;
  private final Entries entries;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Committer committer;
  private final Consumer<Job> resume;
  private final Procedures procedures;

  Writer(
      Context context,
      Entries entries,
      Agenda agenda,
      Jobs jobs,
      Procedures procedures,
      Committer committer,
      Consumer<Job> resume) {
    this.context = context;
    this.entries = entries;
    this.agenda = agenda;
    this.jobs = jobs;
    this.committer = committer;
    this.resume = resume;
    this.procedures = procedures;
  }

  /** Runs a job that has all of its loans. {@code work} is null if it has borrowed every key. */
  void run(Job job, Ask.Write write, @Nullable Work work) {
    if (work != null && write instanceof Ask.Swap swap && swap.after() == work.entry.lastWrite) {
      // A retry that is answered from its receipt writes nothing, and must free the key too.
      work.swapDueNanos = 0;
    }
    List<Draft> drafts = drafts(job, work);
    if (job.archived != null) {
      // The commit that stored it may be so new that its owner still shows the value from before.
      // A commit of our own lands only once no owner does.
      commit(job, Receipts.replay(write.stamp(), job.archived, drafts.get(0).value), 0, work);
      return;
    }
    if (!isFirstRun(job, write.stamp(), drafts, work)) {
      return;
    }
    if (write instanceof Ask.Swap swap) {
      swap(job, swap, Objects.requireNonNull(work));
      return;
    }
    if (write instanceof Ask.Erase) {
      erase(job, write.stamp(), Objects.requireNonNull(work));
      return;
    }
    List<Codec<?>> codecs = new ArrayList<>(drafts.size());
    List<Value> values = new ArrayList<>(drafts.size());
    for (Draft draft : drafts) {
      codecs.add(Objects.requireNonNull(entries.codec(draft.key.table())));
      values.add(draft.value);
    }
    Ask.Run run = (Ask.Run) write;
    Effect effect = job.effectOn(values);
    if (effect == null) {
      Logic logic = procedures.logic(run);
      if (work != null && Sideline.takes(bytesOf(values) + run.argument().size())) {
        runAside(job, work, values, () -> Effect.of(logic, codecs, values));
        return;
      }
      effect = Effect.of(logic, codecs, values);
    }
    record(
        job,
        write.stamp(),
        drafts,
        effect,
        work,
        new Result.Done(effect.outcome(), effect.result(), effect.cause()));
  }

  /** The job comes back with its effect, which counts only if its keys still have those values. */
  private void runAside(Job job, Work work, List<Value> inputs, Supplier<Effect> code) {
    jobs.hold(job, work);
    work.aside = job;
    Runnable goOn =
        () -> {
          job.onAnswer = null;
          work.aside = null;
          agenda.wake(work);
        };
    job.onAnswer = goOn;
    Consumer<Effect> then =
        effect -> {
          goOn.run();
          job.ranAside(inputs, effect);
          resume.accept(job);
        };
    if (job.loans.isEmpty()) {
      context.sideline.run(code, () -> !job.answered, then);
    } else {
      context.sideline.runNext(code, () -> !job.answered, then);
    }
  }

  private void swap(Job job, Ask.Swap swap, Work work) {
    if (swap.after() != 0 && swap.after() != work.entry.lastWrite) {
      jobs.answer(job, Result.Plain.CONFLICT);
      return;
    }
    Draft draft = work.draft();
    Value value = swap.outcome() == Receipt.Outcome.APPLIED ? swap.value() : draft.value;
    record(
        job,
        swap.stamp(),
        List.of(draft),
        new Effect(swap.outcome(), List.of(value), swap.result(), null),
        work,
        Result.Plain.OK);
  }

  private void erase(Job job, Stamp stamp, Work work) {
    if (!context.store().canErase()) {
      jobs.answer(job, Result.Plain.NO_PROCEDURE);
      return;
    }
    work.draft().ledger.erase();
    Effect effect = new Effect(Receipt.Outcome.APPLIED, List.of(Value.ABSENT), Value.ABSENT, null);
    record(
        job,
        stamp,
        List.of(work.draft()),
        effect,
        work,
        new Result.Done(effect.outcome(), Value.ABSENT, null));
  }

  private void record(
      Job job, Stamp stamp, List<Draft> drafts, Effect effect, @Nullable Work work, Result result) {
    long resultBytes = (long) effect.result().size() * drafts.size();
    if (bytesOf(effect.values()) + resultBytes > Limits.MAX_TRANSACTION_BYTES) {
      jobs.answer(job, Result.Plain.TOO_LARGE);
      return;
    }
    Receipt receipt =
        new Receipt(stamp.id(), stamp.fingerprint(), effect.outcome(), effect.result().bytes());
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      draft.value = effect.values().get(i);
      // A retry looks at all of its keys, so one receipt would do; a caller's id is on each key so
      // that its reuse is noticed on any of them.
      if (stamp.supplied() || draft.key.equals(job.key())) {
        draft.ledger.add(receipt, stamp.supplied(), draft.value);
      }
    }
    if (work != null) {
      work.wrote(job.forward.call());
    }
    commit(job, result, resultBytes, work);
  }

  /** Gives a job its result once a commit of all of its keys is durable. */
  private void commit(Job job, Result result, long resultBytes, @Nullable Work work) {
    Batch batch = work == null || work.open == null ? new Batch() : work.open;
    batch.bytes += resultBytes;
    for (Borrowed borrowed : job.loans) {
      batch.bytes += borrowed.draft().value.size() + borrowed.loan().row().ledger().length;
      batch.loans.add(borrowed);
    }
    job.loans.clear();
    jobs.unhold(job);
    batch.await(job, result);
    if (work == null) {
      committer.sendBorrowed(batch);
    } else {
      work.open = batch;
    }
  }

  /**
   * Returns true if the request has certainly never run. Otherwise it deals with the job itself.
   */
  private boolean isFirstRun(Job job, Stamp stamp, List<Draft> drafts, @Nullable Work work) {
    long wallMillis = context.env.clock().wallMillis();
    for (Draft draft : drafts) {
      Receipt receipt = draft.ledger.find(stamp.id());
      if (receipt != null) {
        // The receipt may be as uncommitted as the state that it came with.
        Batch newest = work == null ? null : work.open != null ? work.open : work.sent;
        jobs.giveBackLoans(job);
        if (newest == null) {
          jobs.answer(job, Receipts.replay(stamp, receipt, draft.value));
        } else {
          newest.await(job, Receipts.replay(stamp, receipt, draft.value));
        }
        return false;
      }
    }
    for (Draft draft : drafts) {
      if (draft.ledger.needsLookup(stamp, wallMillis, context.retentionMillis())) {
        lookUp(job, stamp, draft, work);
        return false;
      }
    }

    return true;
  }

  private void lookUp(Job job, Stamp stamp, Draft draft, @Nullable Work work) {
    if (work != null) {
      // A loan would replace the ledger and void the look-up, each time, on a key that is much
      // lent.
      jobs.hold(job, work);
    }
    ArchiveCache archive = draft.ledger.archive();
    long mark = archive.mark();
    Runnable unpin = work == null ? () -> {} : work.pin(agenda);
    Call lookup =
        context
            .store()
            .findReceipt(
                draft.key,
                stamp.id(),
                found -> {
                  if (job.answered) {
                    return;
                  }
                  job.onAnswer = null;
                  unpin.run();
                  job.archived = found.receipt();
                  if (job.archived != null) {
                    resume.accept(job);
                  } else if (Receipts.isTooLate(
                      stamp, found, context.env.clock().wallMillis(), context.retentionMillis())) {
                    jobs.answer(job, Result.Plain.FORGOTTEN);
                  } else {
                    archive.noteAbsent(stamp.id(), mark);
                    resume.accept(job);
                  }
                });
    job.onAnswer =
        () -> {
          lookup.cancel();
          unpin.run();
        };
  }

  private static long bytesOf(List<Value> values) {
    long bytes = 0;
    for (Value value : values) {
      bytes += value.size();
    }
    return bytes;
  }

  /** Returns the job's keys, in its caller's order. */
  private static List<Draft> drafts(Job job, @Nullable Work work) {
    List<Key> keys = job.ask() instanceof Ask.Run run ? run.keys() : List.of(job.key());
    List<Draft> drafts = new ArrayList<>(keys.size());
    for (Key key : keys) {
      Borrowed borrowed = job.loan(key);
      drafts.add(borrowed != null ? borrowed.draft() : Objects.requireNonNull(work).draft());
    }
    return drafts;
  }
}
