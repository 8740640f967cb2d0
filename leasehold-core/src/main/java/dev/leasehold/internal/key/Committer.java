package dev.leasehold.internal.key;

import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.key.Transition.Tenure;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Sends batches to the store, and publishes and answers them once they are durable. */
public final class Committer {
  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Ownership ownership;
  private final Budgets budgets;
  private final Recorder recorder;

  /**
   * The batches of transactions that have borrowed every key, by their lead. One is out at a time.
   */
  private final Map<Key, Batch> openOnLoans = new LinkedHashMap<>();

  private final Map<Key, Batch> sentOnLoans = new HashMap<>();

  public Committer(
      Context context,
      OwnedKeys keys,
      Agenda agenda,
      Jobs jobs,
      Ownership ownership,
      Budgets budgets,
      Recorder recorder) {
    this.recorder = recorder;
    this.context = context;
    this.keys = keys;
    this.agenda = agenda;
    this.jobs = jobs;
    this.ownership = ownership;
    this.budgets = budgets;
  }

  /**
   * Gives a job its result once a commit of all of its keys is durable.
   *
   * @param state null if it has borrowed every key
   */
  public void add(Job job, Result result, long resultBytes, @Nullable KeyState state) {
    Batch batch =
        state == null
            ? openOnLoans.computeIfAbsent(job.key(), lead -> new Batch())
            : state.openBatch();
    batch.grow(job, resultBytes, state == null ? 0 : valueBytes(state), budgets);
    jobs.answerAfter(batch, job, result);
  }

  /** A record may hold the old value, so the deletion of a large one counts as large work. */
  private static int valueBytes(KeyState state) {
    Draft draft = state.draft();
    return Math.max(draft.value.size(), draft.records.isEmpty() ? 0 : state.entry.size());
  }

  /** Whether another transaction that has borrowed every key may run on this lead. */
  public boolean hasRoomOnLoans(Key lead) {
    Batch open = openOnLoans.get(lead);
    return open == null || !open.isFull();
  }

  /** Sends the open batches of such transactions, unless an earlier one is still out. */
  public void sendOpenOnLoans() {
    if (openOnLoans.isEmpty()) {
      return;
    }
    for (Key lead : List.copyOf(openOnLoans.keySet())) {
      if (!sentOnLoans.containsKey(lead)) {
        Batch batch = Objects.requireNonNull(openOnLoans.remove(lead));
        if (!context.joined() || batch.mayWriteAKeyTwice()) {
          batch.abandon(jobs, null);
        } else {
          sentOnLoans.put(lead, batch);
          send(batch, lead, null);
        }
      }
    }
  }

  /** Sends a key's open batch, unless an earlier one is still out. */
  public void sendOpen(KeyState state) {
    if (state.phase() == Phase.SERVING && state.open() != null && state.sent() == null) {
      if (state.open().mayWriteAKeyTwice()) {
        ownership.fence(state);
        return;
      }
      Batch batch = state.sendBatch();
      send(batch, state.key, state);
      agenda.lookBy(state, batch.sentNanos + Tuning.SLOW_SERVER_NANOS);
    }
  }

  private void send(Batch batch, Key lead, @Nullable KeyState state) {
    List<Commit.Write> writes = new ArrayList<>(batch.loans.size() + 1);
    boolean claims = state != null && ownership.unowned.commits(state);
    // Whoever claims a borrowed key may show this commit before we hear of it.
    boolean showsOld =
        batch.promisedMillis != 0 && state != null && state.tenure() == Tenure.GRANTED;
    Value value = state == null ? Value.ABSENT : state.draft().value;
    if (state != null) {
      Entry entry = state.entry;
      Commit.Write own = seal(state.draft(), entry.epoch, entry.version, entry.committed());
      writes.add(claims ? own.claiming() : own);
      if (showsOld) {
        entry.showBriefly(context.env.clock());
        if (!batch.loans.isEmpty()) {
          entry.showOnlyBefore(batch.promisedMillis, context.steadyClock, context.env.clock());
        }
      } else {
        entry.hide();
      }
    }
    for (Borrowed borrowed : batch.loans) {
      borrowed.sent = borrowed.draft.value;
      Commit.Write write =
          seal(borrowed.draft, borrowed.loan.epoch(), borrowed.version(), borrowed.stored);
      writes.add(borrowed.commits++ == 0 && borrowed.loan.vacant() ? write.claiming() : write);
    }
    int showOldMillis = showsOld ? Timing.SHOW_OLD_VALUE_MILLIS : 0;
    Commit commit = new Commit(context.self().id(), context.nextNumber(), showOldMillis, writes);
    context.count(Counters.Counter.COMMITS);
    batch.sentNanos = context.now();
    batch.call =
        context
            .store()
            .commit(
                commit,
                landed -> {
                  if (context.isAbandoned()) {
                    return;
                  }
                  ownership.storePace.answered(batch.jobs.get(0).shard, batch.sentNanos);
                  recorder.answered(commit, landed);
                  if (state == null) {
                    sentOnLoans.remove(lead);
                  }
                  if (landed) {
                    landed(batch, state, value, writes);
                  } else if (state == null) {
                    batch.abandon(jobs, null);
                    // What ran next saw these changes, and may have had to follow these writes.
                    Optional.ofNullable(openOnLoans.remove(lead))
                        .ifPresent(next -> next.abandon(jobs, null));
                  } else {
                    ownership.fence(state);
                  }
                });
  }

  private void landed(Batch batch, @Nullable KeyState state, Value value, List<Commit.Write> sent) {
    batch.leaveBudget();
    if (state != null) {
      state.batchLanded();
      ownership.unowned.landed(state);
      agenda.wake(state);
      state.draft().ledger.committed();
      keys.publish(state, sent.get(0).row().version(), value);
    }
    int firstLoan = sent.size() - batch.loans.size();
    for (int i = 0; i < batch.loans.size(); i++) {
      jobs.loans.landed(batch.loans.get(i), batch, sent.get(firstLoan + i).row());
    }
    for (int i = 0; i < batch.jobs.size(); i++) {
      Job job = batch.jobs.get(i);
      // A removal ends a read, and the state just after it may not be one that was committed.
      boolean reads = job.ask() instanceof Ask.Expire;
      jobs.answer(job, reads ? new Result.Found(value) : Objects.requireNonNull(job.result));
    }
  }

  private Commit.Write seal(Draft draft, long epoch, long version, Value stored) {
    Commit.Write write =
        draft.ledger.seal(
            draft.key,
            epoch,
            version + 1,
            context.store().takesPatches() ? stored : null,
            draft.value,
            context.env.clock().wallMillis());
    return recorder.seal(draft.records, write);
  }
}
