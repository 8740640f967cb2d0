package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.AskShard;
import dev.leasehold.server.fence.FenceMessages.AskToCopy;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.Handovers;
import dev.leasehold.server.reshape.Leadership;
import dev.leasehold.server.reshape.MapMemory;
import dev.leasehold.server.reshape.MoveMessages;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.server.reshape.Reshaping;
import dev.leasehold.server.store.BackupMessages.Load;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.FirmVote;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** All that a replica keeps only while it leads. Callers resend whatever is dropped with it. */
final class Leader implements Leadership {

  private static final long CHORES_NANOS = 200 * Timing.MILLISECOND_NANOS;

  private static final int LARGE_BYTES = 64 << 10;

  final Rpc rpc;
  final Handovers handovers;
  final ShardTime time;
  final ReplicaComparison comparison;
  private final Env env;
  private final ShardState state;
  private final ReplicatedLog<?> log;
  private final boolean hasCoordinator;

  private final Proposals proposals;
  private final Resumption resumption;
  private final CopiedSettings copiedSettings;
  private final LockWaits lockWaits;
  private final Attempts attempts;
  private final Upkeep upkeep;
  final BackupSource backups;

  /** A large commit is slow enough to be sent again, and its copies would make it slower still. */
  private final Set<Caller> largeInLog = new HashSet<>();

  /** Those whose commit or claim waits for a lock. The one copy that is parked answers them. */
  private final Set<Caller> parked = new HashSet<>();

  private final Queries queries;
  private final RowReads rowReads;
  private final Scans scans;
  private final Leading kinds;
  private final Claims waitingClaims = new Claims();

  private long appliedIndex;
  private long choresNanos;
  private boolean leading = true;
  private long commits;
  private long claims;
  private long turnedAway;

  Leader(
      Env env,
      ReplicatedLog<ShardRole.Batch> log,
      Rpc rpc,
      ShardState state,
      Duration retention,
      MapMemory maps,
      boolean hasCoordinator) {

    this.hasCoordinator = hasCoordinator;
    this.env = env;
    this.state = state;
    this.log = log;

    this.rpc = rpc;
    // A shard is removed only once it owes no outcome, so whatever it is asked about was aborted.
    this.handovers =
        new Handovers(
            env,
            rpc,
            Tier.SHARDS,
            state.holdings.founding()::replicas,
            state.holdings,
            state.cargo,
            this,
            maps,
            new Verdict(false));
    this.proposals = new Proposals(log, state.heads, env.clock());
    this.resumption = new Resumption(state, log, proposals, env.clock().nanos());
    this.copiedSettings = new CopiedSettings(state.holdings.group(), resumption, hasCoordinator);
    this.lockWaits = new LockWaits(state, proposals, handovers, env.clock());
    this.attempts =
        new Attempts(state, proposals, lockWaits, handovers, rpc.book().sightings(), env);
    this.queries = new Queries(log, env);
    this.rowReads = new RowReads(state, env);
    this.scans = new Scans(state, lockWaits, env);
    this.time = new ShardTime(state, log, proposals, env, retention, () -> leading);
    this.kinds =
        new Leading(
            state,
            env,
            proposals,
            lockWaits,
            queries,
            this::query,
            time,
            copiedSettings,
            handovers::peer,
            () -> leading);
    state.keepers.forEach(keeper -> keeper.lead(kinds));
    this.comparison = new ReplicaComparison(state.summary, log, proposals);
    this.upkeep = new Upkeep(state, proposals, env, () -> leading);
    this.backups = new BackupSource(state, proposals, attempts, env, log);
    long now = env.clock().nanos();
    this.choresNanos = now + CHORES_NANOS;
    time.run(now);
    proposals.propose(Steps.Tick.BARRIER, outcome -> attempts.beginReign(appliedIndex));
  }

  List<Figure> figures() {
    return List.of(
        new Figure("store_commits_total", "Commits received, resends included", commits),
        new Figure("store_claims_total", "Claims received, resends included", claims),
        new Figure(
            "store_busy_total",
            "Requests turned away because the log or the database was backed up",
            turnedAway));
  }

  void handle(Caller caller, Message request) {
    if (request instanceof Fence
        || request instanceof AskShard
        || request instanceof AskToCopy
        || request instanceof Resume
        || request instanceof Regain) {
      fence(caller, request);
    } else if (awaitsFence() && !(request instanceof Survey)) {
      caller.busy();
    } else if (resumption.holdsBack(request)) {
      caller.busy();

    } else if (request instanceof Reshaping reshaping) {
      reshape(caller, reshaping);
    } else if (request instanceof Resolve resolve) {
      attempts.resolve(caller, resolve.attempt());
    } else if (handovers.awaitsMap()) {
      caller.busy();
    } else if (request instanceof ReadKey read) {
      Key key = read.key();
      state.lookahead.expectRead(key);
      queries.add(
          caller,
          () ->
              answerWithRow(
                  caller, key, () -> new KeyRead(state.rows.read(key, time.horizonMillis()))));
    } else if (request instanceof ScanKeys scan) {
      queries.add(caller, () -> scans.add(caller, scan));
    } else if (kinds.isRead(request)) {
      kinds.handle(caller, request);
    } else if (proposals.isFull() || state.storage.congested()) {
      turnAway(caller);
    } else if (request instanceof Load load) {
      load(caller, load);
    } else if (kinds.isChange(request)) {
      kinds.handle(caller, request);
    } else if (state.summary.loading) {
      caller.busy();
    } else if (!rowReads.putsOff(caller, request, () -> handle(caller, request))
        && !kinds.putsOff(caller, request, checked -> handle(caller, checked))) {
      change(caller, request);
    }
  }

  private void change(Caller caller, Message request) {
    if (request instanceof CommitWrites commit) {
      commits++;
      commit(caller, commit);
    } else if (request instanceof ClaimKey claim) {
      claims++;
      if (!state.holdings.serves(claim.key())) {
        redirect(caller, claim);
      } else if (!waitingClaims.add(caller, claim, env.clock().nanos())) {
        turnAway(caller);
      }
    } else if (request instanceof Poll poll) {
      if (hasKnownHome(poll.attempt())) {
        proposals.propose(poll, outcome -> caller.verdict(outcome.accepted()));
      }
    } else if (request instanceof Prepare prepare) {
      if (hasKnownHome(prepare.attempt())) {
        Commit part = proposals.claimFor(prepare.part());
        write(caller, new Prepare(prepare.attempt(), part), part);
      }
    } else if (request instanceof Finish finish) {
      lockWaits.finish(finish, () -> caller.verdict(true));
    } else {
      backups.handle(caller, request);
    }
  }

  /** A blank shard serves nobody until a coordinator has taken it for the cluster's. */
  private boolean awaitsFence() {
    return hasCoordinator && !state.summary.fence.isSet() && state.cargo.isBlank();
  }

  private void fence(Caller caller, Message request) {
    if (handovers.awaitsMap()) {
      caller.busy();
    } else if (request instanceof Fence) {
      proposals.propose(request, outcome -> caller.reply(state.describeFence()));
    } else if (request instanceof Resume order) {
      resumption.resume(caller, order);
    } else if (request instanceof Regain order) {
      resumption.regain(caller, order);
    } else if (request instanceof AskToCopy ask) {
      queries.add(caller, () -> copiedSettings.answer(caller, ask));
    } else if (request instanceof AskShard) {
      queries.add(
          caller, () -> caller.reply(resumption.describe(resumption.facts(each -> true), 0)));
    }
  }

  private boolean hasKnownHome(Attempt attempt) {
    return attempt.home() >= 0 && attempt.home() < state.holdings.map().groups().size();
  }

  private void reshape(Caller caller, Reshaping request) {
    if (proposals.isFull() || state.storage.congested() || state.summary.loading) {
      caller.busy();
    } else {
      handovers.serve(caller.address(), caller.call(), request);
    }
  }

  private void redirect(Caller caller, Message request) {
    handovers.redirect(
        caller.address(), caller.call(), bytesIn(request), () -> handle(caller, request));
  }

  static long bytesIn(Message request) {
    return request instanceof CommitWrites commit
        ? Attempts.bytesIn(commit.commit())
        : request instanceof Prepare prepare ? Attempts.bytesIn(prepare.part()) : 0;
  }

  @Override
  public void propose(MoveMessages.Step step, Runnable then) {
    proposals.propose(step, outcome -> then.run());
  }

  @Override
  public boolean takesFloors() {
    return log.level().has(Level.V0_13);
  }

  @Override
  public void settle(Predicate<Key> keys) {
    state.attemptsOn(keys).forEach(lockWaits::resolve);
  }

  private void load(Caller caller, Load load) {
    // The check carries the caller's time. A horizon past that would drop every receipt loaded.
    boolean late = load.stage() == Load.Stage.CHECK && time.horizonMillis() >= load.horizonMillis();
    if (late
        || hasOwnSettings()
        || state.holdings.map().version() > 0
        || load.entries().stream().anyMatch(e -> !state.holdings.has(Records.keyOf(e.key())))) {
      caller.verdict(false);
    } else {
      proposals.propose(load, outcome -> caller.reply(state.answerTo(load, outcome)));
    }
  }

  /** Such a setting could count as newer than the backup's, and so cut its history off. */
  private boolean hasOwnSettings() {
    Summary summary = state.summary;
    return summary.backup == 0
        && summary.resumedHistory == 0
        && summary.history.settings().findAny().isPresent();
  }

  private void turnAway(Caller caller) {
    turnedAway++;
    caller.busy();
  }

  private void claim(Caller caller, ClaimKey claim) {
    proposals.propose(
        claim,
        outcome -> {
          waitingClaims.applied();
          Attempt blocker = outcome.blocker();
          if (outcome.elsewhere()) {
            redirect(caller, claim);
          } else if (blocker != null) {
            retryAfter(blocker, caller, claim, 0);
          } else if (state.summary.loading) {
            caller.busy();
          } else if (claim.isRelease()) {
            caller.reply(Claimed.RELEASED);
          } else {
            answerWithRow(
                caller,
                claim.key(),
                () -> new Claimed(state.rows.claimed(claim, time.horizonMillis())));
          }
        });
  }

  private void commit(Caller caller, CommitWrites request) {
    List<Commit.Write> writes = request.commit().writes();
    if (writes.isEmpty()) {
      caller.verdict(false);
    } else if (!state.holdings.serves(writes.get(0).key())) {
      redirect(caller, request);
    } else if (backups.holdsCommits()) {
      caller.busy();
    } else if (writes.size() == 1
        || writes.stream().allMatch(write -> state.holdings.has(write.key()))) {
      Commit plain = proposals.claimFor(request.commit());
      write(caller, new CommitWrites(plain), plain);
    } else {
      attempts.begin(caller, request.commit());
    }
  }

  private void write(Caller caller, Message request, Commit commit) {
    long bytes = Attempts.bytesIn(commit);
    boolean large = bytes >= LARGE_BYTES;
    if ((!parked.isEmpty() && parked.contains(caller)) || (large && !largeInLog.add(caller))) {
      return;
    }
    proposals.propose(
        request,
        outcome -> {
          if (large) {
            largeInLog.remove(caller);
          }
          Attempt blocker = outcome.blocker();
          if (outcome.elsewhere()) {
            redirect(caller, request);
          } else if (blocker != null) {
            retryAfter(blocker, caller, request, bytes);
          } else if (outcome.accepted()
              && request instanceof Prepare prepare
              && !state.mayHaveBeenPolled(prepare.attempt())) {
            caller.reply(new FirmVote());
          } else {
            caller.verdict(outcome.accepted());
          }
        });
  }

  private void retryAfter(Attempt blocker, Caller caller, Message request, long bytes) {
    Runnable retry =
        () -> {
          parked.remove(caller);
          handle(caller, request);
        };
    if (parked.add(caller) && !lockWaits.parkStep(blocker, bytes, retry)) {
      parked.remove(caller);
      caller.busy();
    }
  }

  private void query(Caller caller, Key key, Supplier<@Nullable Message> answer) {
    queries.add(caller, () -> answerUnlocked(caller, key, answer));
  }

  private void answerWithRow(Caller caller, Key key, Supplier<@Nullable Message> answer) {
    rowReads.add(caller, key, () -> answerUnlocked(caller, key, answer));
  }

  /** A prepared write may have been acknowledged already, so its key is not read until it ends. */
  private void answerUnlocked(Caller caller, Key key, Supplier<@Nullable Message> answer) {
    Attempt blocker = state.lockOn(key);
    if (state.summary.loading) {
      caller.busy();
    } else if (!state.holdings.serves(key)) {
      handovers.redirect(caller.address(), caller.call(), 0, () -> query(caller, key, answer));
    } else if (blocker == null) {
      Message reply = answer.get();
      if (reply != null) {
        caller.reply(reply, queries.queuedNanos + rowReads.queuedNanos);
      }
    } else if (!lockWaits.park(blocker, () -> answerUnlocked(caller, key, answer))) {
      caller.busy();
    }
  }

  void apply(long index, ShardRole.Batch batch) {
    appliedIndex = index;
    proposals.applied(batch);
    state.lookahead.forEach(
        batch.proposals,
        Proposals.Proposal::step,
        proposal -> proposal.then().accept(state.apply(index, proposal.step())));
  }

  long endTurn() {
    long now = env.clock().nanos();
    if (now >= choresNanos) {
      choresNanos = now + CHORES_NANOS;
      attempts.abortOverdue(now);
      lockWaits.resolveOverdue(now);
      time.run(now);
      comparison.run(now);
      // No key of a young shard has been idle for long enough.
      if (!time.isYoung()) {
        upkeep.run();
      }
      if (resumption.isAwaited()) {
        resumption.explain(now);
      } else {
        kinds.runChores();
      }
    }
    long movesNanos = handovers.run(now);
    waitingClaims.release(now, this::claim, this::turnAway);
    state.lookahead.load();
    boolean moreQueries = queries.endTurn(now);
    rowReads.endTurn();
    scans.endTurn();
    backups.endTurn();
    kinds.endTurn();
    proposals.endTurn();

    return Math.min(moreQueries ? now : choresNanos, Math.min(movesNanos, rpc.endTurn()));
  }

  void resign() {
    leading = false;
    rowReads.close();
    handovers.close();
  }
}
