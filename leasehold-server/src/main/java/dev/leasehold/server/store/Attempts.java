package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Sightings;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Handovers;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.FirmVote;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.Steps.Forget;
import dev.leasehold.server.store.Steps.Stage;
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
 * The commits that span shards and have their home here. The home stages its part while the other
 * shards prepare theirs. Once all have, the caller is answered, after one round. Then the home logs
 * the outcome, and tells the others.
 *
 * <p>The leader that began an attempt may abort it until it has answered. A later one cannot know
 * whether it has, so it polls the others, and commits if all have prepared. A shard that has been
 * polled gives the earlier leader no firm vote, and without firm votes that leader answers only
 * once the outcome is logged. So no clock is involved.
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
  private final Sightings sightings;
  private final int home;
  private final Clock clock;
  private final Map<Attempt, Open> open = new LinkedHashMap<>();
  private final Map<CommitId, Open> byCommit = new HashMap<>();
  private long openBytes;
  private long reign;

  /** How many committed attempts some other shard has yet to finish. */
  private int announcing;

  /** Starts at random, since a home that has lost its log repeats the reigns of old attempts. */
  private long lastNumber;

  Attempts(
      ShardState state,
      Proposals proposals,
      LockWaits lockWaits,
      Handovers shards,
      Sightings sightings,
      Env env) {
    this.sightings = sightings;
    this.state = state;
    this.proposals = proposals;
    this.lockWaits = lockWaits;
    this.shards = shards;
    this.home = state.holdings.group();
    this.clock = env.clock();
    this.lastNumber = env.random().nextLong(1L << 41);
  }

  /**
   * Takes over the decided and staged attempts of earlier leaders, when this one's first entry is
   * applied.
   */
  void beginReign(long index) {
    reign = index;
    state.summary.decided.forEach(this::announce);
    state.summary.staged.forEach(this::inherit);
  }

  private void inherit(Attempt attempt, List<Integer> others) {
    Commit own = Objects.requireNonNull(state.summary.prepared.get(attempt));
    Open inherited = add(new Open(attempt, own, others, bytesIn(own), clock.nanos()));
    inherited.mayBeSentAgain = true;
    inherited.firm = false;
    inherited.votesLeft = others.size();
    others.forEach(shard -> ask(inherited, shard, new Poll(attempt)));
  }

  /** Whether every attempt that has its home here is aborted, or finished on all its shards. */
  boolean isSettled() {
    // The attempts of earlier leaders are counted only once the reign has begun.
    return reign != 0 && open.isEmpty() && announcing == 0;
  }

  void begin(Caller caller, Commit commit) {
    caller.commitsOnSeveralShards();
    Open earlier = byCommit.get(CommitId.of(commit));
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
    List<Integer> others = List.copyOf(parts.keySet());
    Open begun =
        add(new Open(attempt, proposals.claimFor(own), others, bytesIn(commit), clock.nanos()));
    begun.askers.add(caller);
    begun.votesLeft = others.size() + 1;
    stage(begun);
    parts.forEach((shard, part) -> ask(begun, shard, new Prepare(attempt, part)));
  }

  private Open add(Open attempt) {
    open.put(attempt.name, attempt);
    byCommit.put(CommitId.of(attempt.own), attempt);
    openBytes += attempt.bytes;
    return attempt;
  }

  private void ask(Open attempt, int shard, Message question) {
    attempt.questions.add(shards.peer(shard).call(question, vote -> voted(attempt, vote)));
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
    long bytes = commit.bytes();
    for (Commit.Write write : commit.writes()) {
      bytes += 256 + write.key().name().length();
    }
    return bytes;
  }

  private void stage(Open attempt) {
    if (!attempt.unwanted) {
      proposals.propose(
          new Stage(attempt.name, attempt.own, attempt.others),
          outcome -> {
            if (attempt.unwanted) {
              return;
            } else if (outcome.accepted()) {
              prepared(attempt);
            } else {
              didNotFit(attempt, outcome);
            }
          });
    }
  }

  private void voted(Open attempt, Message vote) {
    if (vote instanceof FirmVote) {
      prepared(attempt);
    } else if (vote instanceof MapIs redirect) {
      shards.learn(redirect.map());
      startOver(attempt);
    } else if (((Verdict) vote).accepted()) {
      attempt.firm = false;
      prepared(attempt);
    } else {
      abort(attempt);
    }
  }

  /** Hears that one more part is prepared. */
  private void prepared(Open attempt) {
    if (--attempt.votesLeft > 0) {
      return;
    }
    if (attempt.firm) {
      state.audit.acknowledged(attempt.own);
      answer(attempt, true);
      attempt.askers.clear();
    }
    logOutcome(attempt, true);
  }

  /** Nobody is told of an abort before it is logged, since the next leader's polls might commit. */
  private void logOutcome(Open attempt, boolean commits) {
    attempt.inLog = true;
    attempt.questions.forEach(Call::cancel);
    lockWaits.finish(new Finish(attempt.name, commits), () -> end(attempt, commits));
  }

  private void didNotFit(Open attempt, Outcome outcome) {
    Attempt blocker = outcome.blocker();
    if (outcome.elsewhere()) {
      startOver(attempt);
    } else if (blocker == null
        || attempt.unwanted
        || !lockWaits.parkStep(blocker, 0, () -> stage(attempt))) {
      abort(attempt);
    }
  }

  /** Aborts an attempt one of whose keys has moved. Its member sends the same commit again. */
  private void startOver(Open attempt) {
    attempt.mayBeSentAgain = true;
    abort(attempt);
  }

  private void end(Open attempt, boolean committed) {
    open.remove(attempt.name);
    byCommit.remove(CommitId.of(attempt.own));
    openBytes -= attempt.bytes;
    attempt.questions.forEach(Call::cancel);
    if (!committed && attempt.mayBeSentAgain) {
      attempt.askers.forEach(Caller::busy);
    } else {
      answer(attempt, committed);
    }
    if (committed) {
      announce(attempt.name, attempt.others);
    }
  }

  /** The other shards never answer the member, which could then not see them lose their parts. */
  private void answer(Open attempt, boolean committed) {
    for (Caller asker : attempt.askers) {
      if (committed) {
        sightings.passOn(
            asker.env(), asker.address(), attempt.others.stream().map(GroupId::shard).toList());
      }
      asker.verdict(committed);
    }
  }

  private void announce(Attempt attempt, List<Integer> others) {
    Set<Integer> unfinished = new HashSet<>(others);
    announcing++;
    for (Integer shard : others) {
      shards
          .peer(shard)
          .call(
              new Finish(attempt, true),
              answer -> {
                unfinished.remove(shard);
                if (unfinished.isEmpty()) {
                  announcing--;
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
    if (attempt.home() != home) {
      // Only the home may call it aborted.
      caller.wrongShard();
    } else if (reign == 0) {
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
      giveUp(undecided);
    }
  }

  void abortOverdue(long now) {
    open.values().stream()
        .takeWhile(attempt -> now - attempt.sinceNanos >= PATIENCE_NANOS)
        .toList()
        .forEach(this::giveUp);
  }

  /** An inherited attempt may have been acknowledged, so only its polls can abort it. */
  private void giveUp(Open attempt) {
    if (attempt.name.reign() == reign) {
      abort(attempt);
    }
  }

  private void abort(Open attempt) {
    attempt.unwanted = true;
    if (!attempt.inLog) {
      logOutcome(attempt, false);
    }
  }

  private static void await(Open attempt, Caller caller) {
    if (attempt.askers.size() >= MOST_ASKERS) {
      caller.busy();
    } else if (!attempt.askers.contains(caller)) {
      attempt.askers.add(caller);
    }
  }

  private record CommitId(long member, long sequence) {
    static CommitId of(Commit commit) {
      return new CommitId(commit.member(), commit.sequence());
    }
  }

  /** An attempt whose outcome has not been applied here. */
  private static final class Open {
    final Attempt name;
    final Commit own;
    final List<Integer> others;
    final long bytes;
    final long sinceNanos;
    final List<Call> questions = new ArrayList<>();
    final List<Caller> askers = new ArrayList<>();
    int votesLeft;

    /** Whether every vote so far was firm. */
    boolean firm = true;

    /** Whether its outcome is proposed and not yet applied, so that it cannot be aborted now. */
    boolean inLog;

    /** Whether someone has asked to abort it, so that it may wait for no lock. */
    boolean unwanted;

    /**
     * Whether its abort would say nothing against the commit, so that a new attempt may succeed.
     */
    boolean mayBeSentAgain;

    Open(Attempt name, Commit own, List<Integer> others, long bytes, long sinceNanos) {
      this.name = name;
      this.own = own;
      this.others = others;
      this.bytes = bytes;
      this.sinceNanos = sinceNanos;
    }
  }
}
