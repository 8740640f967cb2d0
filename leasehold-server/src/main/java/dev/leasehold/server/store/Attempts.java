package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Handovers;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.Steps.Decide;
import dev.leasehold.server.store.Steps.Forget;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The commits that span shards and have their home here. The other shards prepare their parts; then
 * one step writes the home's part and records the decision; then the caller is answered, and the
 * others are told.
 *
 * <p>Only commits are recorded. An undecided attempt exists in its leader's memory alone, and no
 * other leader can decide it, so to forget one is to abort it for good.
 */
final class Attempts {
  /** How long an attempt may wait for other shards. It outlasts an election in one of them. */
  static final long PATIENCE_NANOS = 2000 * Timing.MILLISECOND_NANOS;

  private static final int MOST_OPEN = 16_384;
  private static final long MOST_OPEN_BYTES = 128 << 20;
  private static final int MOST_ASKERS = 64;

  private static final Logger LOG = LoggerFactory.getLogger(Attempts.class);

  private final ShardState state;
  private final Proposals proposals;
  private final LockWaits lockWaits;
  private final Handovers shards;
  private final int home;
  private final Clock clock;
  private final Map<Attempt, Open> open = new LinkedHashMap<>();
  private final Map<CommitId, Open> byCommit = new HashMap<>();
  private long openBytes;
  private long reign;

  /** Starts at random, since a home that has lost its log repeats the reigns of old attempts. */
  private long lastNumber;

  Attempts(ShardState state, Proposals proposals, LockWaits lockWaits, Handovers shards, Env env) {
    this.state = state;
    this.proposals = proposals;
    this.lockWaits = lockWaits;
    this.shards = shards;
    this.home = state.holdings.group();
    this.clock = env.clock();
    this.lastNumber = env.random().nextLong(1L << 41);
  }

  /** Takes over the decisions of earlier leaders, when this one's first entry is applied. */
  void beginReign(long index) {
    reign = index;
    state.summary.decided.forEach(this::announce);
  }

  /** Whether every attempt that has its home here is aborted, or finished on all its shards. */
  boolean isSettled() {
    return open.isEmpty() && state.summary.decided.isEmpty();
  }

  void begin(Caller caller, Commit commit) {
    CommitId id = new CommitId(commit.member(), commit.sequence());
    Open earlier = byCommit.get(id);
    if (earlier != null) {
      await(earlier, caller);
      return;
    }
    if (reign == 0 || open.size() >= MOST_OPEN || openBytes >= MOST_OPEN_BYTES) {
      caller.busy();
      return;
    }
    Map<Integer, Commit> parts = split(commit);
    Commit own = Objects.requireNonNull(parts.remove(home));
    if (state.rows.landed(own)) {
      caller.verdict(true);
      return;
    }
    Attempt attempt = new Attempt(home, reign, ++lastNumber);
    Decide decide = new Decide(attempt, proposals.claimFor(own), List.copyOf(parts.keySet()));
    Open begun = new Open(id, decide, bytesIn(commit), clock.nanos());
    begun.askers.add(caller);
    open.put(attempt, begun);
    byCommit.put(id, begun);
    openBytes += begun.bytes;
    parts.forEach(
        (shard, part) ->
            begun.prepares.add(
                shards.peer(shard).call(new Prepare(attempt, part), vote -> voted(begun, vote))));
  }

  private Map<Integer, Commit> split(Commit commit) {
    Map<Integer, Commit> parts = new TreeMap<>();
    for (Commit.Write write : commit.writes()) {
      parts
          .computeIfAbsent(
              state.holdings.map().groupOf(write.key()),
              shard ->
                  new Commit(
                      commit.member(),
                      commit.sequence(),
                      commit.showOldMillis(),
                      new ArrayList<>()))
          .writes()
          .add(write);
    }
    return parts;
  }

  /** Returns about how much memory a commit takes. */
  static long bytesIn(Commit commit) {
    long bytes = 0;
    for (Commit.Write write : commit.writes()) {
      byte[] value = write.row().value();
      bytes += 256 + write.row().ledger().length + (value == null ? 0 : value.length);
    }
    return bytes;
  }

  private void voted(Open attempt, Message vote) {
    if (vote instanceof MapIs redirect) {
      shards.learn(redirect.map());
      startOver(attempt);
    } else if (!((Verdict) vote).accepted()) {
      end(attempt, false);
    } else if (++attempt.votes == attempt.prepares.size()) {
      decide(attempt);
    }
  }

  private void decide(Open attempt) {
    if (open.containsKey(attempt.decide.attempt())) {
      attempt.inLog = true;
      proposals.propose(attempt.decide, outcome -> applied(attempt, outcome));
    }
  }

  private void applied(Open attempt, Outcome outcome) {
    attempt.inLog = false;
    if (outcome.elsewhere()) {
      startOver(attempt);
      return;
    }
    Attempt blocker = outcome.blocker();
    if (blocker != null && !attempt.unwanted && lockWaits.park(blocker, 0, () -> decide(attempt))) {
      lockWaits.resolve(blocker);
      return;
    }
    end(attempt, outcome.accepted());
    if (outcome.accepted()) {
      announce(attempt.decide.attempt(), attempt.decide.others());
    }
  }

  /** Aborts an attempt one of whose keys has moved. Its member sends the same commit again. */
  private void startOver(Open attempt) {
    attempt.askers.forEach(Caller::busy);
    attempt.askers.clear();
    end(attempt, false);
  }

  private void end(Open attempt, boolean committed) {
    open.remove(attempt.decide.attempt());
    byCommit.remove(attempt.id);
    openBytes -= attempt.bytes;
    attempt.prepares.forEach(Call::cancel);
    attempt.askers.forEach(asker -> asker.verdict(committed));
  }

  private void announce(Attempt attempt, List<Integer> others) {
    Set<Integer> unfinished = new HashSet<>(others);
    for (Integer shard : others) {
      shards
          .peer(shard)
          .call(
              new Finish(attempt, true),
              answer -> {
                unfinished.remove(shard);
                if (unfinished.isEmpty()) {
                  proposals.propose(new Forget(attempt));
                }
              });
    }
  }

  /**
   * Answers a shard that holds locks for an attempt. This needs no proof of leadership: this leader
   * has applied all that earlier ones committed, and later ones decide only their own attempts. An
   * attempt that committed and was forgotten is called aborted, but then no shard has it prepared.
   */
  void resolve(Caller caller, Attempt attempt) {
    Open undecided = open.get(attempt);
    if (reign == 0) {
      caller.busy();
    } else if (attempt.reign() > reign) {
      // If this replica still leads afterwards, that later leader was in a log that has been lost.
      proposals.propose(
          Tick.BARRIER,
          outcome -> {
            LOG.warn(
                "Shard {} has lost the outcome of a commit that spans shards, and aborts it", home);
            caller.verdict(false);
          });
    } else if (undecided == null) {
      caller.verdict(state.summary.decided.containsKey(attempt));
    } else {
      await(undecided, caller);
      abort(undecided);
    }
  }

  void abortOverdue(long now) {
    open.values().stream()
        .takeWhile(attempt -> now - attempt.sinceNanos >= PATIENCE_NANOS)
        .toList()
        .forEach(this::abort);
  }

  private void abort(Open attempt) {
    attempt.unwanted = true;
    if (!attempt.inLog) {
      end(attempt, false);
    }
  }

  private static void await(Open attempt, Caller caller) {
    if (attempt.askers.size() >= MOST_ASKERS) {
      caller.busy();
    } else if (!attempt.askers.contains(caller)) {
      attempt.askers.add(caller);
    }
  }

  private record CommitId(long member, long sequence) {}

  /** An attempt that is neither committed nor aborted. */
  private static final class Open {
    final CommitId id;
    final Decide decide;
    final long bytes;
    final long sinceNanos;
    final List<Call> prepares = new ArrayList<>();
    final List<Caller> askers = new ArrayList<>();
    int votes;

    /** Whether its decision is proposed and not yet applied, so that it cannot be aborted now. */
    boolean inLog;

    /** Whether someone has asked to abort it, so that it may wait for no lock. */
    boolean unwanted;

    Open(CommitId id, Decide decide, long bytes, long sinceNanos) {
      this.id = id;
      this.decide = decide;
      this.bytes = bytes;
      this.sinceNanos = sinceNanos;
    }
  }
}
