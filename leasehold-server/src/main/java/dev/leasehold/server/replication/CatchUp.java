package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.log.VoteFile;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica through the {@link RestartRule} after its start. It runs on the Raft thread. */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long POLL_NANOS = 40 * Timing.MILLISECOND_NANOS;
  private static final long EXPLAIN_NANOS = 5000 * Timing.MILLISECOND_NANOS;
  private static final String REMEDY =
      " Start the servers on their own, newest folders: nothing has been overwritten. If those are"
          + " lost, restore a backup for a shard, or run rebuild-coordinator for the coordinator. To"
          + " go on with what is left, stop every member and run trust-disk on one of these servers";

  static final String OTHER_HISTORY =
      "its data and its peers' are of different histories, since the group has begun again"
          + " without some of these folders. Each may hold writes that the other lacks, and"
          + " neither will be overwritten. Move away the folders of the history that you give"
          + " up, and start those servers empty";

  private final Env env;
  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final VoteFile votes;
  private final RestartRule rule;
  private final GroupMemory memory;
  private final Applier<?> applier;
  private @Nullable BeginHistory order;
  private boolean withholding;
  private boolean done;
  private long pollNanos;
  private long explainNanos;

  CatchUp(
      Env env,
      ReplicaSettings settings,
      NodeImpl raft,
      VoteFile votes,
      RestartRule rule,
      GroupMemory memory,
      Applier<?> applier) {
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.votes = votes;
    this.rule = rule;
    this.memory = memory;
    this.applier = applier;
    this.explainNanos = env.clock().nanos() + EXPLAIN_NANOS;
    // A lone replica asks nobody for a vote, so only its own can be withheld.
    withholding = settings.replicas().size() == 1;
    votes.withhold(withholding);
  }

  /** Whether this replica has no log, and has not been allowed to begin one. */
  boolean isEmpty() {
    return raft.getCurrentConf().isEmpty();
  }

  /** Takes an operator's trust-disk, which is obeyed once the node has loaded its disk. */
  void override(BeginHistory given) {
    order = given;
  }

  private void obey(BeginHistory given) {
    if (!given.isFor(settings.self())
        || Terms.history(given.term()) < Terms.history(votes.getTerm())) {
      LOG.warn("{} ignores an order that is late, or is not for it: {}", settings.name(), given);
      return;
    }
    LOG.warn(
        "{} begins a new history with {} by an operator's order; writes may be lost",
        settings.name(),
        given.present());
    rule.acceptLoss(given);
    applier.setFounder(false);
    // JRaft would keep the old list of an unfinished replacement if it had the new one already.
    raft.resetPeers(Peers.configuration(List.of(settings.self())));
    raft.resetPeers(Peers.configuration(given.replicas()));
    // The command has not seen the other servers' marks. A leader of a lower term would seem rolled
    // back at the next start.
    LogPosition mark = memory.committedBy(settings.group());
    long marked = mark == null ? 0 : mark.term();
    raiseTerm(
        Terms.history(marked) > Terms.history(given.term())
            ? Terms.beginHistory(0, marked)
            : given.term());
  }

  private void beginHistory() {
    raiseTerm(Terms.beginHistory(env.clock().wallMillis(), rule.highestTerm()));
  }

  /** JRaft takes up the term of any request. One of these, from a later term, does nothing more. */
  private void raiseTerm(long term) {
    if (term > votes.getTerm()) {
      String self = raft.getServerId().toString();
      TimeoutNowRequest.Builder request = TimeoutNowRequest.newBuilder().setTerm(term);
      raft.handleTimeoutNowRequest(
          request.setGroupId(raft.getGroupId()).setServerId(self).setPeerId(self).build(), null);
    }
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    if (order != null) {
      obey(order);
      order = null;
    }
    if (done && rule.isBeginningHistory() && raft.getLeaderId() != null) {
      rule.historyHasBegun();
      applier.takeReplicas();
    }
    if (done) {
      return Long.MAX_VALUE;
    }
    // Read first, since the wait for the marks is also that for a witness of the group's start.
    LogPosition committed = memory.committedBy(settings.group());
    GroupMemory.Past past = memory.pastOf(settings.group());
    rule.remembered(past, committed);
    if (isEmpty() && rule.mayBeginLog()) {
      if (Terms.history(votes.getTerm()) == 0) {
        beginHistory();
      }
      applier.setFounder(!rule.isBeginningHistory());
      raft.resetPeers(Peers.configuration(settings.replicas()));
    }
    if (withholding && rule.mayLeadAlone()) {
      withholding = false;
      votes.withhold(false);
    }
    if (raft.isLeader(false)) {
      rule.catchUp();
    }
    if (memory.isAgreed()) {
      rule.applied(raft.getLastAppliedLogIndex());
    }
    if (rule.caughtUp()) {
      done = true;
      applier.caughtUp();
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (now >= pollNanos) {
      pollNanos = now + POLL_NANOS;
      rule.toPoll(now).forEach(peer -> env.send(Peers.raftAddress(peer), rule.poll()));
    }
    if (now >= explainNanos) {
      explainNanos = now + EXPLAIN_NANOS;
      explain(past);
    }
    return pollNanos;
  }

  private void explain(GroupMemory.Past past) {
    RestartRule.Loss loss = rule.loss();
    if (loss == null) {
      String awaited =
          memory.isAgreed()
              ? rule.awaited()
              : "most coordinators in its cluster file to answer, with the same number of directories";
      LOG.info("{} is waiting for {}", settings.name(), awaited);
    } else if (loss == RestartRule.Loss.ALL_EMPTY && past == GroupMemory.Past.UNKNOWN) {
      LOG.info(
          "{} is empty, and waits for every coordinator, and a shard also for a server of every"
              + " other shard, to say that it is new",
          settings.name());
    } else {
      LOG.error("{} does not serve: {}", settings.name(), describe(loss));
    }
  }

  private String describe(RestartRule.Loss loss) {
    return switch (loss) {
      case ALL_EMPTY ->
          "the group has run before, but every replica's data folder is empty." + REMEDY;
      case MOST_EMPTY ->
          "most replicas' data folders are empty, and the rest may lack writes." + REMEDY;
      case ROLLED_BACK ->
          "the group had committed " + rule.committed() + ", but no replica has it now." + REMEDY;
      case OTHER_HISTORY -> OTHER_HISTORY;
    };
  }
}
