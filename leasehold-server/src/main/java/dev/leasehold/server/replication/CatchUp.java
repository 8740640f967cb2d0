package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica through the {@link RestartRule} after its start. It runs on the Raft thread. */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long POLL_NANOS = 40 * Timing.MILLISECOND_NANOS;
  private static final long EXPLAIN_NANOS = 5000 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final RestartRule rule;
  private final Witness witness;
  private final Runnable onCaughtUp;
  private boolean done;
  private long pollNanos;
  private long explainNanos;

  CatchUp(
      Env env,
      ReplicaSettings settings,
      NodeImpl raft,
      RestartRule rule,
      Witness witness,
      Runnable onCaughtUp) {
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.rule = rule;
    this.witness = witness;
    this.onCaughtUp = onCaughtUp;
    this.explainNanos = env.clock().nanos() + EXPLAIN_NANOS;
  }

  /** Whether this replica has no log, and has not been allowed to begin one. */
  boolean isEmpty() {
    return raft.getCurrentConf().isEmpty();
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    if (done) {
      return Long.MAX_VALUE;
    }
    Witness.Past past = witness.pastOf(settings.group());
    if (isEmpty() && rule.mayBeginLog(past)) {
      raft.resetPeers(Peers.configuration(settings.replicas()));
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

  private void explain(Witness.Past past) {
    if (!isEmpty() || !rule.foundNoLog()) {
      LOG.info("{} is waiting for {}", settings.name(), rule.awaited());
    } else if (past == Witness.Past.STARTED) {
      LOG.error(
          "{} does not serve: the group has run before, but every replica's data folder is empty."
              + " Start the servers on their old folders. If those are lost, restore a backup for a"
              + " shard, or run rebuild-coordinator for a directory partition. To go on with no"
              + " data, stop every member and run trust-disk on one of these servers",
          settings.name());
    } else {
      LOG.info(
          "{} is empty, and waits for every coordinator, and a shard also for a server of every other shard, to say that it is new",
          settings.name());
    }
  }
}
