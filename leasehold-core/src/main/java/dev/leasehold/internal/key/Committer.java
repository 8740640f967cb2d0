package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Sends batches to the store, and publishes and answers them once they are durable. */
public final class Committer {
  private static final Logger LOG = Logs.of(Committer.class);

  private final Context context;
  private final OwnedKeys keys;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Ownership ownership;
  private final Budgets budgets;
  private final Recorder recorder;
  private final Pools pools;

  /** The open batches that may have come to wait for no commit in this turn. */
  private final List<Batch> due = new ArrayList<>();

  private long lastNumber;

  /** The largest open batch with a transaction that {@linkplain #mayCrowd may share any commit}. */
  private @Nullable Batch crowd;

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
    pools = new Pools(context);
  }

  /**
   * Returns whether a job's write can join the batches of its keys. If not, it is resumed once it
   * may.
   */
  public boolean admits(Job job) {
    return admitsAfter(Batch.inTheWayOf(job.drafts()), job);
  }

  /** The same for a job whose code has run, so that its size is known. */
  public boolean admits(Job job, Effect effect) {
    long bytes = CommitSize.mostFor(job.drafts(), effect);
    return !CommitSize.mayFillMessage(bytes)
        || admitsAfter(Batch.tooLargeBeside(job.drafts(), bytes), job);
  }

  private boolean admitsAfter(@Nullable Batch full, Job job) {
    if (full != null) {
      full.waiting = full.waiting.isEmpty() ? new ArrayList<>() : full.waiting;
      full.waiting.add(job);
      jobs.waitOutside(job, Stage.AWAITS_BATCH);
    }
    return full == null;
  }

  /**
   * Gives a job its result once a commit of all of its keys is durable.
   *
   * @param state null if it has borrowed every key
   */
  public void add(Job job, Result result, long resultBytes, @Nullable KeyState state) {
    Batch batch = null;
    for (int i = 0; i < job.drafts().size(); i++) {
      Batch open = job.drafts().get(i).open;
      if (open != null && open != batch) {
        batch = batch == null ? open : batch.mergedWith(open);
      }
    }
    Entry lead = state == null ? null : state.entry;
    if (batch == null && resultBytes < Limits.MAX_VALUE_BYTES) {
      batch = joinsCrowd(job.drafts(), lead) ? crowd : null;
    }
    if (batch == null) {
      batch = state != null && mayPool(job) && pools.admit(state) ? pool(state) : newBatch();
    }
    if ((crowd == null || !crowd.isOpen || crowd.calls() < batch.calls())
        && mayCrowd(job.drafts(), lead)) {
      crowd = batch;
    }
    batch.grow(job, resultBytes, state, budgets);
    job.batch = batch;
    jobs.answerAfter(batch, job, result);
    if (batch.keysAwaited == 0) {
      job.watch.rename(Phase.OWNER_BUSY);
    }
  }

  /** The store may reject a timer's run, and an erasure ends its batch. */
  private static boolean mayPool(Job job) {
    return !job.isTransaction()
        && !(job.ask() instanceof Ask.Erase)
        && ((Ask.Write) job.ask()).stamp().timer() == null;
  }

  private Batch pool(KeyState state) {
    Batch pool = pools.of(state.shard);
    if (pool == null) {
      pool = newBatch();
      pools.begin(state.shard, pool);
    }
    return pool;
  }

  private Batch newBatch() {
    Batch batch = new Batch();
    due.add(batch);
    return batch;
  }

  /**
   * Returns the job in whose {@link Series} a call could commit, or null if it needs one of its
   * own. That is its member's last in the one batch that the call would join.
   */
  public @Nullable Job seriesFor(Arrival call, List<Draft> drafts, KeyState lead) {
    Batch batch = null;
    for (int i = 0; i < drafts.size(); i++) {
      Batch open = drafts.get(i).open;
      if (open != null && batch != null && open != batch) {
        return null;
      }
      batch = open != null ? open : batch;
    }
    if (batch == null && joinsCrowd(drafts, lead.entry)) {
      batch = crowd;
    } else if (batch == null && drafts.size() == 1 && pools.admit(lead)) {
      batch = pools.of(lead.shard);
    }
    if (batch == null || Batch.inTheWayOf(drafts) != null || lacksRoom(lead) != null) {
      return null;
    }
    Job last = batch.lastJobOf(call.forward.fromMember());
    return last != null && last.batch == batch && last.mayStandFor(call, context.recentNanos())
        ? last
        : null;
  }

  /** Adds a call that has run to the series that {@link #seriesFor} has just named. */
  public void add(Job series, Arrival call, List<KeyState> states, Effect effect, long addedBytes) {
    for (int i = 0; i < call.loans.size(); i++) {
      jobs.loans.keep(call.loans.get(i));
    }
    Objects.requireNonNull(series.batch).grow(series, call, addedBytes, states, budgets);
    int valueBytes = 0;
    for (int i = 0; i < effect.values().size(); i++) {
      valueBytes = Math.max(valueBytes, effect.values().get(i).size());
    }
    jobs.addToSeries(series, call.forward, effect, valueBytes);
  }

  /**
   * Returns the budget for which a write to a key must wait, if it must. An open batch has its
   * room, and a key that has just been loaded keeps the room that its claim had. Neither has room
   * for results that nobody foresaw.
   */
  public @Nullable ByteBudget lacksRoom(KeyState state) {
    ByteBudget budget = budgets.of(state.shard, state.entry.size());
    boolean fits =
        (state.open() != null || state.wasJustLoaded()) ? !budget.isOverrun() : budget.hasRoom();
    return fits ? null : budget;
  }

  /**
   * Whether a write that could have a commit of its own shares a market's next one instead. The
   * market would soon use one of its keys, and then have to wait for that commit too.
   */
  private boolean joinsCrowd(List<Draft> drafts, @Nullable Entry lead) {
    if (crowd == null || !crowd.isOpen || crowd.isFull() || !mayCrowd(drafts, lead)) {
      return false;
    }
    for (int i = 0; i < drafts.size(); i++) {
      Batch sent = drafts.get(i).sent;
      if (sent != null && sent.number > crowd.awaitsUpTo) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether a write may share a commit with others that have none of its keys. A shard that is down
   * locks every key of its unfinished commits. So the write must need every shard by itself, or its
   * lead must keep sharing such commits anyway, and the store must be answering.
   */
  private boolean mayCrowd(List<Draft> drafts, @Nullable Entry lead) {
    return drafts.size() > 1
        && lead != null
        && lead.traffic != null
        && lead.traffic.hasBusyCompany()
        && !lead.standsIn()
        && ((lead.traffic.hasSpanningCompany() && !isCrowdLate()) || needsEveryShard(drafts));
  }

  private boolean isCrowdLate() {
    return crowd != null
        && crowd.isOpen
        && context.recentNanos() - crowd.jobs.get(0).arrivedNanos > Tuning.SHARD_HEARD_NANOS;
  }

  private boolean needsEveryShard(List<Draft> drafts) {
    int shards = context.shards.count();
    BitSet needed = new BitSet();
    for (int i = 0; i < drafts.size() && shards > 1 && shards <= drafts.size(); i++) {
      needed.set(context.shards.of(drafts.get(i).key));
    }
    return shards == 1 || needed.cardinality() == shards;
  }

  /** Sends what waits for no commit. It comes last in a turn, so that the turn's writes fold in. */
  public void sendDue() {
    for (int i = 0; i < due.size(); i++) {
      Batch batch = due.get(i);
      if (!batch.isOpen || batch.keysAwaited > 0) {
        continue;
      }
      if (!context.joined() || batch.mayWriteAKeyTwice()) {
        ownership.abandon(batch);
      } else {
        send(batch);
      }
    }
    due.clear();
    pools.clear();
  }

  private void send(Batch batch) {
    batch.isOpen = false;
    crowd = crowd == batch ? null : crowd;
    List<Commit.Write> writes = new ArrayList<>(batch.keyCount());
    List<Value> values = new ArrayList<>(batch.owned.size());
    // Runners and listings take timers from the store at once, and hold nothing back.
    boolean showsOld = batch.isUnclaimable() && !batch.changesTimers();
    batch.sentNanos = context.now();
    for (int i = 0; i < batch.jobs.size(); i++) {
      batch.jobs.get(i).watch.enter(Phase.STORE, batch.sentNanos);
    }
    for (int i = 0; i < batch.owned.size(); i++) {
      KeyState state = batch.owned.get(i);
      values.add(state.draft().value);
      writes.add(sealOwned(state, batch, showsOld));
    }
    for (int i = 0; i < batch.loans.size(); i++) {
      writes.add(sealLoan(batch.loans.get(i), batch));
    }
    batch.waiting.forEach(jobs::resume);
    batch.waiting = List.of();
    lastNumber = context.nextNumber();
    batch.number = lastNumber;
    int showOldMillis = showsOld ? Timing.SHOW_OLD_VALUE_MILLIS : 0;
    Commit commit = new Commit(context.self().id(), batch.number, showOldMillis, writes);
    if (batch.isLarge() && !CommitSize.fitsMessage(commit)) {
      // It would be sent in vain for ever, and keep its keys.
      LOG.error("A commit is too large, which is a bug of Leasehold. Its calls are tried again");
      ownership.abandon(batch);
      return;
    }
    context.count(Counters.Counter.COMMITS);
    batch.call = context.store().commit(commit, landed -> answered(batch, commit, values, landed));
  }

  private Commit.Write sealOwned(KeyState state, Batch batch, boolean showsOld) {
    state.sendBatch();
    boolean claims = ownership.unowned.commits(state);
    Entry entry = state.entry;
    Commit.Write write = seal(state.draft(), entry.epoch, entry.version, entry.committed());
    if (showsOld) {
      entry.showBriefly(context.env.clock());
      if (!batch.loans.isEmpty()) {
        entry.showOnlyBefore(batch.promisedMillis, context.steadyClock, context.env.clock());
      }
    } else {
      entry.hide();
    }
    if (batch.isFull()) {
      agenda.wake(state);
    }
    agenda.lookBy(
        state, batch.sentNanos + context.reach.patienceNanos(state.shard, batch.sentNanos));
    return claims ? write.claiming() : write;
  }

  private Commit.Write sealLoan(Borrowed borrowed, Batch batch) {
    borrowed.draft.open = null;
    borrowed.draft.sent = batch;
    borrowed.sent = borrowed.draft.value;
    Commit.Write write =
        seal(borrowed.draft, borrowed.loan.epoch(), borrowed.version(), borrowed.stored);
    return borrowed.commits++ == 0 && borrowed.loan.vacant() ? write.claiming() : write;
  }

  private void answered(Batch batch, Commit commit, List<Value> values, boolean landed) {
    if (context.isAbandoned()) {
      return;
    }
    Spent spent = context.storeSpent(Phase.OWNER_BUSY);
    long nowNanos = context.now();
    for (int i = 0; i < batch.jobs.size(); i++) {
      batch.jobs.get(i).watch.explain(spent, Phase.STORE, nowNanos);
    }
    recorder.answered(commit, landed);
    if (landed) {
      context.reach.wrote(batch.jobs.get(0).shard, batch.sentNanos);
      landed(batch, values, commit.writes());
    } else {
      // It may have waited for another shard that is down, which says nothing of the pace.
      context.reach.heard(batch.jobs.get(0).shard);
      ownership.abandon(batch);
    }
  }

  private void landed(Batch batch, List<Value> values, List<Commit.Write> sent) {
    batch.leaveBudget();
    // A reader that has seen one key's new value must not see another's old one.
    for (int i = 1; i < batch.owned.size(); i++) {
      batch.owned.get(i).entry.hide();
    }
    for (int i = 0; i < batch.owned.size(); i++) {
      KeyState state = batch.owned.get(i);
      state.batchLanded();
      agenda.wake(state);
      state.draft().ledger.committed();
      keys.publish(state, sent.get(i).row().version(), values.get(i));
    }
    for (int i = 0; i < batch.loans.size(); i++) {
      jobs.loans.landed(batch.loans.get(i), sent.get(values.size() + i).row());
    }
    for (int i = 0; i < batch.keyCount(); i++) {
      Batch next = batch.draft(i).open;
      if (next != null) {
        next.awaitsUpTo = Math.min(next.awaitsUpTo, lastNumber);
        if (--next.keysAwaited == 0) {
          due.add(next);
        }
      }
    }
    for (int i = 0; i < batch.jobs.size(); i++) {
      Job job = batch.jobs.get(i);
      // A removal ends a read, and the state just after it may not be one that was committed.
      jobs.answer(
          job,
          job.ask() instanceof Ask.Expire
              ? new Result.Found(Objects.requireNonNull(job.entry()).committed())
              : Objects.requireNonNull(job.result));
    }
  }

  /**
   * Takes a chain apart whose commit is stuck, as a lender takes its key back. A shard that is down
   * then stops only its own keys.
   */
  public void timeOut(KeyState state, long nowNanos) {
    Batch sent = state.sent();
    if (sent != null
        && nowNanos - sent.sentNanos
            > Tuning.LONGEST_LOAN_NANOS + 2 * context.reach.slowestWriteNanos(nowNanos)) {
      Chain chain = Chain.of(sent);
      // A pool needs one shard. While that answers, only a key that is locked can hold it up.
      if (chain.owned().size() > 1
          && (chain.hasTransaction()
              ? chain.holdsUpCalls()
              : context.reach.confirms(state.shard, nowNanos))) {
        ownership.fence(state);
      }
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
            context.recentWallMillis());
    if (draft.timers != null) {
      write = draft.timers.attachTo(write);
      draft.timers = null;
    }
    return recorder.seal(draft.records, write);
  }
}
