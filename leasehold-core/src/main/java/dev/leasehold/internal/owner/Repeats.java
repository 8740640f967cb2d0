package dev.leasehold.internal.owner;

import dev.leasehold.RequestId;
import dev.leasehold.internal.key.Batch;
import dev.leasehold.internal.key.Committer;
import dev.leasehold.internal.key.Draft;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.placement.Mover;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.receipt.ArchiveCache;
import dev.leasehold.internal.receipt.Archived;
import dev.leasehold.internal.receipt.DoubtedKeys;
import dev.leasehold.internal.receipt.Finding;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.receipt.RestedNames;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Answers a request that has run before from its receipt, in a key's row or the store's archive.
 *
 * <p>A caller's name that is likely to be new is not looked up. The write's commit has the store
 * check it, which saves a round trip.
 */
final class Repeats {
  private final Context context;
  private final Jobs jobs;
  private final Committer committer;
  private final Mover mover;
  private final DoubtedKeys doubted;
  private final RestedNames rested;

  Repeats(
      Context context,
      Jobs jobs,
      Committer committer,
      Mover mover,
      DoubtedKeys doubted,
      RestedNames rested) {
    this.doubted = doubted;
    this.rested = rested;
    this.mover = mover;
    this.context = context;
    this.jobs = jobs;
    this.committer = committer;
  }

  /**
   * Returns true if the request has never run, or if the next commit of its keys fails otherwise.
   * If not, it deals with the job itself.
   */
  boolean isFirstRun(Job job, Stamp given, List<Draft> drafts, @Nullable KeyState state) {
    Archived earlier = job.archived();
    if (earlier != null && mayBeErased(earlier, drafts)) {
      job.lookedUp(null);
    }
    long wallMillis = context.recentWallMillis();
    Stamp stamp = asFiled(job, given, drafts, wallMillis);
    Draft holder = null;
    Receipt receipt = null;
    for (int i = 0; i < drafts.size(); i++) {
      Receipt found = find(drafts.get(i), stamp, wallMillis);
      if (found != null && (receipt == null || RecordedIds.isOriginal(found))) {
        holder = drafts.get(i);
        receipt = found;
      }
    }
    Archived archived = job.archived();
    if (archived != null && !RecordedIds.isOriginal(receipt)) {
      // The commit that stored it may be so new that its owner still shows the value from before.
      // A commit of our own lands only once no owner does.
      committer.add(job, Receipts.replay(stamp, archived.receipt(), drafts.get(0).value), 0, state);
      return false;
    } else if (holder == null || receipt == null) {
      return leavesToCommit(stamp, drafts, wallMillis)
          || !lookUp(job, stamp, drafts, state, wallMillis);
    } else if (!RecordedIds.decides(receipt)
        && lookUp(job, stamp, lacking(stamp, drafts, wallMillis), state, wallMillis)) {
      return false;
    }
    Result result = Receipts.replay(stamp, receipt, holder.value);
    if (isCurrent(holder, state)) {
      replay(job, given, receipt, result, Objects.requireNonNull(state));
    } else {
      // Another owner may have erased the result. If there has been one, this commit fails.
      committer.add(job, result, 0, state);
    }
    return false;
  }

  /**
   * Does what {@link #isFirstRun} does for a request that needs neither an answer nor a look-up,
   * and returns false for any other. The id must not be from a record.
   */
  boolean isFirstRunAtOnce(Stamp stamp, List<Draft> drafts) {
    long wallMillis = context.recentWallMillis();
    boolean isUnsure = false;
    for (int i = 0; i < drafts.size(); i++) {
      if (find(drafts.get(i), stamp, wallMillis) != null) {
        return false;
      }
      isUnsure |= needsLookUp(drafts.get(i), stamp, wallMillis);
    }
    return !isUnsure || leavesToCommit(stamp, drafts, wallMillis);
  }

  /** Whether a request that is not from a record would have to wait for a look-up. */
  boolean wouldLookUp(Stamp stamp, List<Draft> drafts) {
    long wallMillis = context.recentWallMillis();
    return !mayLeaveToCommit(stamp, drafts, wallMillis)
        && drafts.stream().anyMatch(draft -> needsLookUp(draft, stamp, wallMillis));
  }

  /**
   * Returns the stamp of the receipt of a first run under an id from a record. A recorded write's
   * own receipt is kept from now on, so that each repeat is led to the one beside it.
   */
  Stamp makeRoom(Job job, Stamp given, List<Draft> drafts) {
    Stamp stamp = asFiled(job, given, drafts, context.env.clock().wallMillis());
    drafts.forEach(draft -> draft.ledger.keep(given.id()));
    return stamp;
  }

  /** Returns the stamp under which a request's receipt is filed, as far as is known by now. */
  private Stamp asFiled(Job job, Stamp given, List<Draft> drafts, long wallMillis) {
    if (!given.isFromRecord()) {
      return given;
    }
    Archived archived = job.archived();
    if (archived != null && RecordedIds.isOriginal(archived.receipt())) {
      job.foundOriginal();
    }
    boolean isTaken =
        job.originalIsArchived()
            || drafts.stream()
                .anyMatch(draft -> RecordedIds.isOriginal(find(draft, given, wallMillis)));
    return isTaken ? given.beside() : given;
  }

  /** Returns a key's receipt for a request, if no look-up is needed to find it. */
  private @Nullable Receipt find(Draft draft, Stamp stamp, long wallMillis) {
    Receipt receipt = draft.ledger.find(stamp.id(), wallMillis, context.retentionMillis());
    return receipt != null
            && IssueTimes.succeeds(receipt.id(), stamp.id())
            && needsLookUp(draft, stamp, wallMillis)
        ? null
        : receipt;
  }

  private List<Draft> lacking(Stamp stamp, List<Draft> drafts, long wallMillis) {
    return drafts.stream().filter(draft -> find(draft, stamp, wallMillis) == null).toList();
  }

  /** A look-up can pass the commit of an erasure that has run, and must then be made again. */
  private static boolean mayBeErased(Archived found, List<Draft> drafts) {
    return drafts.stream()
        .anyMatch(draft -> draft.key.equals(found.key()) && draft.ledger.life() != found.life());
  }

  /** Whether a lease vouches for a key's ledger. None does for a key that is borrowed. */
  private boolean isCurrent(Draft draft, @Nullable KeyState state) {
    return state != null
        && state.key.equals(draft.key)
        && state.entry.isLeased(context.env.clock());
  }

  private boolean needsLookUp(Draft draft, Stamp stamp, long wallMillis) {
    return draft.ledger.needsLookup(stamp, wallMillis, context.retentionMillis())
        || (stamp.supplied() && draft.ledger.mayHavePassedOn(stamp.id()));
  }

  /** Returns whether the job has gone away to look for its receipt in the archive. */
  boolean startsLookUp(
      Job job, Stamp given, List<Draft> drafts, @Nullable KeyState state, long wallMillis) {
    return !mayLeaveToCommit(given, drafts, wallMillis)
        && lookUp(job, asFiled(job, given, drafts, wallMillis), drafts, state, wallMillis);
  }

  /** A rejected commit ends its keys' epochs, and only the coordinator grants new ones. */
  private boolean mayLeaveToCommit(Stamp stamp, List<Draft> drafts, long wallMillis) {
    if (stamp.id().generated()
        || !context.store().checksNames()
        || !context.hearsCoordinator(context.recentNanos())) {
      return false;
    }
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (doubted.contains(draft.key, context.recentNanos())
          || (!draft.ledger.isLikelyNew(
                  draft.key, stamp.id(), rested, wallMillis, context.retentionMillis())
              && needsLookUp(draft, stamp, wallMillis))) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the keys' next commit checks the name wherever a look-up would have. */
  private boolean leavesToCommit(Stamp stamp, List<Draft> drafts, long wallMillis) {
    if (!mayLeaveToCommit(stamp, drafts, wallMillis)) {
      return false;
    }
    for (int i = 0; i < drafts.size(); i++) {
      if (needsLookUp(drafts.get(i), stamp, wallMillis)) {
        drafts.get(i).ledger.leaveToCommit(stamp.id());
      }
    }
    return true;
  }

  private boolean lookUp(
      Job job, Stamp stamp, List<Draft> drafts, @Nullable KeyState state, long wallMillis) {
    LookUps lookUps = null;
    for (int i = 0; i < drafts.size(); i++) {
      if (needsLookUp(drafts.get(i), stamp, wallMillis)) {
        lookUps = lookUps == null ? new LookUps(job, stamp) : lookUps;
        lookUps.start(drafts.get(i));
      }
    }
    if (lookUps != null && state != null) {
      // A loan or a rest would replace the ledger, and void the look-up.
      jobs.hold(job, state);
    }
    return lookUps != null;
  }

  /**
   * Answers once the receipt is durable, and no later: on a busy key, a caller that sends its
   * request again every second would otherwise never hear. That a result is gone may be the doing
   * of any write, so it is told only after the newest.
   *
   * <p>But a repeat that would end before its thread's earlier write commits behind that one. No
   * write could follow it otherwise, so all the rest of its thread's would have to be sent again.
   */
  private void replay(Job job, Stamp given, Receipt receipt, Result result, KeyState state) {
    RequestId first = given.isFromRecord() ? given.id() : receipt.id();
    Batch awaited = Fingerprints.lacksResult(receipt) ? state.newest() : state.committing(first);
    if (!job.earlierEndBy(awaited, state)) {
      committer.add(job, result, 0, state);
    } else if (awaited == null) {
      jobs.answer(job, result);
    } else {
      jobs.answerAfter(awaited, job, result);
    }
  }

  /** One job's look-ups, on all of its keys at once. */
  private final class LookUps {
    private final Job job;
    private final Stamp stamp;
    private final List<Call> calls = new ArrayList<>(1);
    private final List<Integer> owingShards = new ArrayList<>(1);
    private final long sentNanos = context.now();
    private final Timer late = Timer.of(this::areLate);
    private boolean tooLate;

    /** A receipt that answers unless another key has the original. */
    private @Nullable Archived best;

    LookUps(Job job, Stamp stamp) {
      this.job = job;
      this.stamp = stamp;
      job.enter(Stage.AWAITS_RECEIPT, this::giveUp);
      // One that borrows all of its keys has none that could move.
      if (!job.borrowsAll()) {
        int shard = context.shards.of(job.key());
        context.timers.set(late, sentNanos + context.reach.patienceNanos(shard, sentNanos));
      }
    }

    void start(Draft draft) {
      ArchiveCache archive = draft.ledger.archive();
      long mark = archive.mark();
      Key key = draft.key;
      long life = draft.ledger.storedLife();
      int shard = context.shards.of(draft.key);
      owingShards.add(shard);
      calls.add(
          context
              .store()
              .findReceipt(
                  draft.key, stamp.id(), found -> heard(found, key, life, archive, mark, shard)));
    }

    private void areLate(long nowNanos) {
      mover.lookUpIsLate(job, owingShards.get(0), sentNanos, nowNanos);
      if (job.isAnswered()) {
        return;
      }
      Entry entry = job.entry();
      if (entry != null && entry.loaded()) {
        context.timers.set(late, TimerWheel.looselyAfter(nowNanos));
      } else {
        // Its key has left, and has turned away only the jobs in its queue.
        cancel();
        goOn();
      }
    }

    /**
     * A call with little time left ends before its look-up is late, and must count even so. So must
     * the answer, or a sound shard would seem stuck to a member that has only such calls.
     */
    private void giveUp() {
      if (late.isSet() && context.now() >= job.expiresNanos()) {
        areLate(context.now());
        context.timers.cancel(late);
        context.timers.set(Timer.of(unused -> cancel()), sentNanos + Tuning.SLOW_SERVER_NANOS);
      } else {
        cancel();
      }
    }

    private void heard(
        Store.Lookup found, Key key, long life, ArchiveCache archive, long mark, int shard) {
      if (context.isAbandoned()) {
        return;
      }
      context.reach.heard(shard);
      if (job.isAnswered()) {
        return;
      }
      owingShards.remove(Integer.valueOf(shard));
      long wallMillis = context.env.clock().wallMillis();
      Finding finding = Finding.of(stamp.id(), found, wallMillis, context.retentionMillis());
      if (finding.receipt() != null) {
        best = new Archived(finding.receipt(), key, life);
      } else if (Receipts.isTooLate(stamp, found, wallMillis, context.retentionMillis())) {
        tooLate = true;
      } else {
        archive.noteAbsent(stamp.id(), mark);
      }
      if (best != null && (owingShards.isEmpty() || RecordedIds.decides(best.receipt()))) {
        job.lookedUp(best);
        cancel();
        goOn();
        return;
      }
      job.lookedUp(null);
      if (!owingShards.isEmpty()) {
        return;
      }
      context.timers.cancel(late);
      if (tooLate) {
        jobs.answer(job, Result.Plain.FORGOTTEN);
      } else {
        goOn();
      }
    }

    private void goOn() {
      if (job.stage() == Stage.QUEUED_FOR_RECEIPT) {
        job.enter(Stage.QUEUED);
        jobs.unhold(job);
      } else {
        jobs.resume(job);
      }
    }

    private void cancel() {
      calls.forEach(Call::cancel);
      context.timers.cancel(late);
    }
  }
}
