package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.shard.Deliveries;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.reshape.MoveMessages;
import dev.leasehold.server.store.BackupMessages.Load;
import dev.leasehold.server.store.BackupMessages.Loaded;
import dev.leasehold.server.store.ReplicaComparison.Compare;
import dev.leasehold.server.store.ReplicaComparison.Compared;
import dev.leasehold.server.store.ReplicaComparison.DigestIs;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.Steps.Decide;
import dev.leasehold.server.store.Steps.Forget;
import dev.leasehold.server.store.Steps.LowerHorizon;
import dev.leasehold.server.store.Steps.Purge;
import dev.leasehold.server.store.Steps.SetBack;
import dev.leasehold.server.store.Steps.Stage;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.server.store.Steps.WatchDates;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What every replica of a shard agrees on, and how each step of the log changes it. */
final class ShardState {
  final Summary summary;
  final Rows rows;
  final Storage storage;

  /** The same records, for those that each replica derives itself, and that no move carries. */
  final Storage ownStorage;

  final Env env;
  final Heads heads;

  final Holdings holdings;
  final Keepers keepers;
  final Audit audit;
  final ShardCargo cargo;
  final OwnDigest digest;
  final BackupView backup;
  final Lookahead lookahead = new Lookahead(this);
  private final Map<Key, Attempt> locks = new HashMap<>();

  /** Takes up the state of a cluster's only shard. */
  ShardState(Storage storage, Env env, Audit audit, long headBytes) {
    this(
        storage,
        new Holdings(0, RangeMap.founding(List.of(List.of(env.self())))),
        env,
        audit,
        headBytes);
  }

  /** Takes up whatever state the storage holds. */
  ShardState(Storage unwatched, Holdings founding, Env env, Audit audit, long headBytes) {
    WatchedStorage storage = new WatchedStorage(unwatched);
    byte[] stored = storage.get(Records.SUMMARY);
    this.storage = storage;
    this.ownStorage = unwatched;
    this.env = env;
    this.audit = audit;
    this.summary = stored == null ? new Summary() : Summary.of(stored);
    this.heads = new Heads(storage, env, headBytes);

    this.holdings = founding.restored(summary.holdings);
    this.keepers = new Keepers(this);
    this.rows = new Rows(storage, summary, heads, env.clock(), audit);
    this.cargo = new ShardCargo(this, storage, env);
    this.digest = new OwnDigest(this, env);
    this.backup = new BackupView(this, env);
    summary.prepared.forEach(this::lock);
  }

  /** Makes the storage hold the whole state, as a snapshot needs. */
  void saveSummary() {
    storage.put(Records.SUMMARY, summaryBytes());
  }

  byte[] summaryBytes() {
    keepers.forEach(Keeper::save);
    cargo.save();
    summary.holdings = holdings.toBytes();
    return summary.toBytes();
  }

  FenceIs describeFence() {
    return new FenceIs(
        summary.fence.get(),
        summary.fence.highest(),
        cargo.isBlank(),
        holdings.map(),
        holdings.sealedMove());
  }

  @Nullable Attempt lockOn(Key key) {
    return locks.isEmpty() ? null : locks.get(key);
  }

  /** Whether a later leader of its home may have been told that an attempt is not prepared here. */
  boolean mayHaveBeenPolled(Attempt attempt) {
    return attempt.reign() <= summary.polledReigns.getOrDefault(attempt.home(), 0L);
  }

  /** Returns the attempts that have locked any of these keys, or bring timers to one. */
  List<Attempt> attemptsOn(Predicate<Key> keys) {
    return attemptsWith(write -> keys.test(write.key()));
  }

  List<Attempt> attemptsWith(Predicate<Commit.Write> writes) {
    return summary.prepared.entrySet().stream()
        .filter(part -> part.getValue().writes().stream().anyMatch(writes))
        .map(Map.Entry::getKey)
        .toList();
  }

  Outcome apply(long index, Message step) {
    if (step instanceof CommitWrites commit) {
      Outcome outcome = ifFits(commit.commit(), fitting -> write(index, commit.commit(), fitting));
      return !outcome.accepted() && !outcome.elsewhere() && rows.landed(commit.commit())
          ? Outcome.ACCEPTED
          : outcome;
    } else if (step instanceof ClaimKey claim) {
      return claim(index, claim);
    } else if (step instanceof Prepare prepare) {
      return prepare(prepare.attempt(), prepare.part());
    } else if (step instanceof Stage stage) {
      Outcome outcome = prepare(stage.attempt(), stage.part());
      if (outcome.accepted()) {
        summary.staged.put(stage.attempt(), stage.others());
      }
      return outcome;
    } else if (step instanceof Poll poll) {
      summary.polledReigns.merge(poll.attempt().home(), poll.attempt().reign(), Math::max);
      return summary.prepared.containsKey(poll.attempt()) ? Outcome.ACCEPTED : Outcome.REFUSED;
    } else if (step instanceof Decide decide) {
      return decide(index, decide);
    } else if (step instanceof Load load) {
      return load(load);
    } else if (step instanceof Finish finish) {
      finish(index, finish);
    } else if (step instanceof Forget forget) {
      summary.decided.remove(forget.attempt());
    } else if (step instanceof Tick tick) {
      forgetWrongStart(tick);
      advance(tick.timeMillis(), tick.horizonMillis());
    } else if (step instanceof SetBack back) {
      summary.timeMillis = Math.min(summary.timeMillis, back.timeMillis());
    } else if (step instanceof WatchDates) {
      summary.watchedRequestMillis = 0;
    } else if (step instanceof LowerHorizon lower) {
      lowerHorizon(Math.max(lower.horizonMillis(), summary.watchedRequestMillis));
    } else if (step instanceof Compare) {
      digest.begin(index);
    } else if (step instanceof Compared compared) {
      digest.mostHave(new DigestIs(compared.index(), compared.digest()));
      summary.isCompared |= compared.byAll();
    } else if (step instanceof Purge purge) {
      if (lockOn(purge.key()) == null && !summary.loading && holdings.serves(purge.key())) {
        rows.purge(purge.key(), purge.version());
      }
    } else if (step instanceof BackupMessages.Cut cut) {
      backup.cut(cut.ticket());
    } else if (step instanceof BackupMessages.Keep keep) {
      backup.keep(keep.ticket());
    } else if (step instanceof Fence fence) {
      summary.fence.raise(fence);
    } else if (step instanceof Regain order) {
      regain(order.some());
    } else if (step instanceof Resume order) {
      resume(order);
    } else if (step instanceof MoveMessages.Step move) {
      holdings.apply(move, cargo);
    } else {
      return keepers.apply(step);
    }
    return Outcome.ACCEPTED;
  }

  private void regain(Resume order) {
    if (order.history() > summary.resumedHistory) {
      long lostMillis = Math.max(order.timeMillis(), summary.timeMillis);
      keepers.forEach(keeper -> keeper.resumed(order.settings(), lostMillis));
    }
  }

  private void resume(Resume order) {
    regain(order);
    if (order.history() > summary.resumedHistory) {
      summary.resumedHistory = order.history();
      // The target may have been sent writes that are now lost.
      holdings.forgetCopy(cargo);
      summary.versionFloor = Math.max(summary.versionFloor, order.versionFloor());
      summary.leastVersions =
          summary.leastVersions.with(RangeFloors.of(holdings, order.versionFloor()));
    }
  }

  private Outcome claim(long index, ClaimKey claim) {
    Key key = claim.key();
    if (summary.loading) {
      return Outcome.REFUSED;
    }
    if (!holdings.serves(key)) {
      return Outcome.ELSEWHERE;
    }
    Head head = rows.head(key);
    if (rows.fences(head, claim)) {
      return Outcome.REFUSED;
    }
    Attempt blocker = lockOn(key);
    if (blocker != null) {
      return new Outcome(false, blocker);
    }
    if (!summary.used()) {
      summary.use = Summary.Use.ONLY_CLAIMED;
    }
    rows.claim(index, claim, head);
    return Outcome.ACCEPTED;
  }

  /** A copy that comes after the attempt was committed and finished no longer fits. */
  private Outcome prepare(Attempt attempt, Commit part) {
    if (summary.prepared.containsKey(attempt)) {
      return Outcome.ACCEPTED;
    } else if (onlyDelivers(part) && summary.delivered.mayContain(attempt)) {
      return Outcome.REFUSED;
    }
    return ifFits(
        part,
        fitting -> {
          summary.prepared.put(attempt, part);
          lock(attempt, part);
        });
  }

  private static boolean onlyDelivers(Commit part) {
    return !part.writes().isEmpty() && Deliveries.isDelivery(part.writes().get(0));
  }

  private void write(long index, Commit commit, Head[] fitting) {
    rows.write(index, Deliveries.removeFrom(commit), fitting);
    keepers.write(commit);
  }

  private Outcome decide(long index, Decide decide) {
    return ifFits(
        decide.part(),
        fitting -> {
          write(index, decide.part(), fitting);
          summary.decided.put(decide.attempt(), decide.others());
        });
  }

  private void finish(long index, Finish finish) {
    Commit part = summary.prepared.remove(finish.attempt());
    if (part == null) {
      return;
    }
    Commit locked = Deliveries.removeFrom(part);
    locked.writes().forEach(write -> locks.remove(write.key()));
    List<Integer> others = summary.staged.remove(finish.attempt());
    if (finish.committed()) {
      write(index, part, rows.headsOf(locked));
      if (onlyDelivers(part)) {
        summary.delivered.add(finish.attempt());
      }
      if (others != null) {
        summary.decided.put(finish.attempt(), others);
      }
    }
  }

  private Outcome ifFits(Commit whole, Consumer<Head[]> action) {
    Commit commit = Deliveries.removeFrom(whole);
    boolean barred = false;
    for (Commit.Write write : whole.writes()) {
      if (!holdings.serves(write.key())) {
        return Outcome.ELSEWHERE;
      }
      barred |= Deliveries.sends(write) || bars(write);
    }
    if (barred) {
      return Outcome.REFUSED;
    }
    for (Commit.Write write : whole.writes()) {
      Attempt blocker = blockerOf(write);
      if (blocker != null) {
        // To wait is to abort the blocker if it is undecided, which a stale copy must not do.
        return isStale(commit) ? Outcome.REFUSED : new Outcome(false, blocker);
      }
    }
    Head[] fitting = rows.fit(commit);
    if (fitting == null) {
      return Outcome.REFUSED;
    }
    Key lacking = keepers.lacking(commit);
    if (lacking != null) {
      return new Outcome(false, deliveryTo(lacking));
    }
    action.accept(fitting);
    return Outcome.ACCEPTED;
  }

  private boolean bars(Commit.Write write) {
    return !Deliveries.isDelivery(write)
        && (summary.fence.bars(write.epoch()) || keepers.refuse(write));
  }

  /**
   * A delivery takes no lock, and waits for none. Only it and an erasure of its key must be applied
   * in the order in which they may have been acknowledged.
   */
  private @Nullable Attempt blockerOf(Commit.Write write) {
    Attempt lock = lockOn(write.key());
    if (lock == null) {
      return write.erases() ? deliveryTo(write.key()) : null;
    }
    boolean passes =
        Deliveries.isDelivery(write)
            && !Objects.requireNonNull(summary.prepared.get(lock)).erases();
    return passes ? null : lock;
  }

  /** Returns an attempt that brings timers to a key which has no lock. */
  private @Nullable Attempt deliveryTo(Key key) {
    return attemptsOn(key::equals).stream().findFirst().orElse(null);
  }

  private boolean isStale(Commit commit) {
    for (Commit.Write write : commit.writes()) {
      Head head = rows.head(write.key());
      if (head == null
          || head.epoch() != write.epoch()
          || rows.versionOf(write.key(), head) >= write.row().version()) {
        return true;
      }
    }
    return false;
  }

  private void lock(Attempt attempt, Commit part) {
    for (Commit.Write write : Deliveries.removeFrom(part).writes()) {
      Attempt earlier = locks.put(write.key(), attempt);
      Invariant.check(earlier == null || earlier.equals(attempt), "one attempt locks a key");
    }
  }

  /**
   * The first leader's clock has nothing to be checked against. If it put the horizon in the
   * future, members could write nothing, so no receipt has been dropped and the time may start
   * again.
   */
  private void forgetWrongStart(Tick tick) {
    boolean empty = summary.use != Summary.Use.WRITTEN && summary.backup == 0;
    if (empty && !tick.equals(Tick.BARRIER) && tick.timeMillis() <= summary.horizonMillis) {
      summary.timeMillis = 0;
      summary.horizonMillis = 0;
      summary.purgedRequestMillis = 0;
    }
  }

  void advance(long timeMillis, long horizonMillis) {
    summary.timeMillis = Math.max(summary.timeMillis, timeMillis);
    if (horizonMillis > summary.horizonMillis) {
      moveHorizon(horizonMillis);
    }
  }

  private void moveHorizon(long horizonMillis) {
    long beforeMillis = summary.horizonMillis;
    summary.horizonMillis = horizonMillis;
    keepers.forEach(keeper -> keeper.horizonMoved(beforeMillis));
  }

  private void lowerHorizon(long horizonMillis) {
    summary.watchedRequestMillis = Long.MAX_VALUE;
    if (horizonMillis < summary.horizonMillis) {
      moveHorizon(horizonMillis);
      // The leader's bound was no later, and may have been closer than this replica's.
      summary.purgedRequestMillis = Math.min(summary.purgedRequestMillis, horizonMillis);
    }
  }

  /** Returns what the command is told of a load that has just been applied. */
  Message answerTo(Load load, Outcome outcome) {
    return load.stage() == Load.Stage.CHECK && hasLoaded(load)
        ? new Loaded(summary.used())
        : new Verdict(outcome.accepted());
  }

  private boolean hasLoaded(Load load) {
    return summary.backup == load.backup() && !summary.loading;
  }

  private Outcome load(Load load) {
    boolean last = load.stage() == Load.Stage.LAST;
    if (hasLoaded(load)) {
      return last || !summary.used() ? Outcome.ACCEPTED : Outcome.REFUSED;
    }
    if (summary.used() || (summary.backup != 0 && summary.backup != load.backup())) {
      return Outcome.REFUSED;
    }
    if (load.stage() == Load.Stage.CHECK) {
      // The check carries the time. A horizon past that would drop every receipt that is loaded.
      return summary.horizonMillis < load.horizonMillis() ? Outcome.ACCEPTED : Outcome.REFUSED;
    }
    if (summary.backup == 0) {
      summary.history.forgetLosses();
    }
    heads.bypassed();
    summary.backup = load.backup();
    summary.loading = !last;
    summary.versionFloor = Math.max(summary.versionFloor, load.versionFloor());
    advance(0, load.horizonMillis());
    summary.purgedRequestMillis = Math.max(summary.purgedRequestMillis, load.horizonMillis());
    summary.watchedRequestMillis = Long.MAX_VALUE;
    load.entries().forEach(keepers::take);
    if (last) {
      keepers.forEach(Keeper::adopted);
    }
    return Outcome.ACCEPTED;
  }
}
