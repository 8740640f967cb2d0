package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.log.VoteFile;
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

  private final Env env;
  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final VoteFile votes;
  private final RestartRule rule;
  private final GroupMemory memory;
  private final Runnable onCaughtUp;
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
      Runnable onCaughtUp) {
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.votes = votes;
    this.rule = rule;
    this.memory = memory;
    this.onCaughtUp = onCaughtUp;
    this.explainNanos = env.clock().nanos() + EXPLAIN_NANOS;
    // A lone replica asks nobody for a vote, so only its own can be withheld.
    withholding = settings.replicas().size() == 1;
    votes.withhold(withholding);
  }

  /** Whether this replica has no log, and has not been allowed to begin one. */
  boolean isEmpty() {
    return raft.getCurrentConf().isEmpty();
  }

  /** Obeys an operator's trust-disk. */
  void override() {
    RestartRule.Loss loss = rule.loss();
    if (loss == null) {
      // A leader of a lower term would seem rolled back at the next start.
      raiseTerm(rule.highestTerm());
      rule.trustDisk();
    } else if (loss != RestartRule.Loss.OTHER_HISTORY) {
      beginHistory();
      rule.acceptLoss();
    }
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
    if (done) {
      return Long.MAX_VALUE;
    }
    GroupMemory.Past past = memory.pastOf(settings.group());
    rule.remembered(past, memory.committedBy(settings.group()));
    if (isEmpty() && rule.mayBeginLog()) {
      if (Terms.history(votes.getTerm()) == 0) {
        beginHistory();
      }
      raft.resetPeers(Peers.configuration(settings.replicas()));
    }
    if (withholding && rule.mayLeadAlone()) {
      withholding = false;
      votes.withhold(false);
    }
    if (raft.isLeader(false)) {
      rule.trustDisk();
    }
    rule.applied(raft.getLastAppliedLogIndex());
    if (rule.caughtUp()) {
      done = true;
      onCaughtUp.run();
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
      LOG.info("{} is waiting for {}", settings.name(), rule.awaited());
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
      case OTHER_HISTORY ->
          "its data and its peers' are of different histories, since the group has begun again"
              + " without some of these folders. Each holds writes that the other lacks, and"
              + " neither will be overwritten. Move away the folders of the history that you give"
              + " up, and start those servers empty";
    };
  }
}
