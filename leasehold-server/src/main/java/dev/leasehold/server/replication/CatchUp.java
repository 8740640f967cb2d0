package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a replica through the {@link RestartRule} after its start. It runs on the Raft thread. */
final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final long POLL_NANOS = 40 * Timing.MILLISECOND_NANOS;
  private static final long EXPLAIN_NANOS = 5000 * Timing.MILLISECOND_NANOS;
  private static final String OWN_FOLDERS =
      " Start the servers on their own, newest folders: nothing has been overwritten.";
  private static final String SHARD_REMEDY =
      " If those are lost, restore a backup, which loses the writes since it was taken. To go on with what is left, and lose the rest, stop every member and run"
          + " trust-disk on one of these servers";
  private static final String COORDINATOR_REMEDY = " If those are lost, run rebuild-coordinator";

  static final String OTHER_HISTORY =
      "its data and its peers' are of different histories, since the group has begun again"
          + " without some of these folders. Each may hold writes that the other lacks, and"
          + " neither will be overwritten. If trust-disk was interrupted, run it again."
          + " Otherwise move away the folders of the history that you give"
          + " up, whose writes are then lost, and start those servers empty";

  private final Env env;
  private final ReplicaSettings settings;
  private final NodeImpl raft;
  private final ReplicaDisk disk;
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
      ReplicaDisk disk,
      RestartRule rule,
      GroupMemory memory,
      Applier<?> applier) {
    this.env = env;
    this.settings = settings;
    this.raft = raft;
    this.disk = disk;
    this.rule = rule;
    this.memory = memory;
    this.applier = applier;
    this.explainNanos = env.clock().nanos() + EXPLAIN_NANOS;
    // A lone replica asks nobody for a vote, so only its own can be withheld.
    withholding = settings.replicas().size() == 1;
    // If its log says that it is alone, JRaft would elect it while its queues are being taken over.
    disk.withholdVotes(true);
    if (rule.hasLog()) {
      memory.sawLog();
    }
  }

  /** The node has loaded its disk, and is ready for rounds. */
  void loaded() {
    disk.withholdVotes(withholding);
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
    if (!given.isFor(settings.self()) || Terms.history(given.term()) < Terms.history(disk.term())) {
      LOG.warn("{} ignores an order that is late, or is not for it: {}", settings.name(), given);
      return;
    }
    LOG.warn(
        "{} begins a new history with {} by an operator's order; writes may be lost",
        settings.name(),
        given.present());
    rule.acceptLoss(given);
    applier.setFounder(false);
    applier.leaveOut(
        given.replicas().stream().filter(each -> !given.present().contains(each)).toList());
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
    if (term > disk.term()) {
      String self = raft.getServerId().toString();
      TimeoutNowRequest.Builder request = TimeoutNowRequest.newBuilder().setTerm(term);
      raft.handleTimeoutNowRequest(
          request.setGroupId(raft.getGroupId()).setServerId(self).setPeerId(self).build(), null);
    }
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    // The new history must be later than every marked one, whatever the command's clock says.
    if (order != null && memory.committedBy(settings.group()) != null) {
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
    memory.sawLogsEnd(settings.group(), rule.endOfEveryLog());
    // Read first, since the marks that it waits for decide the other two.
    LogPosition committed = committed();
    rule.remembered(
        memory.isOrderedToBegin(settings.group()), sharesOldFolder() ? null : committed);
    if (isEmpty() && rule.mayBeginLog()) {
      if (Terms.history(disk.term()) == 0) {
        beginHistory();
      }
      applier.setFounder(!rule.isBeginningHistory());
      raft.resetPeers(Peers.configuration(settings.replicas()));
    }
    if (withholding && rule.mayLeadAlone()) {
      withholding = false;
      disk.withholdVotes(false);
    }
    if (raft.isLeader(false)) {
      rule.catchUp();
    }
    if (memory.isAgreed()) {
      rule.applied(raft.getLastAppliedLogIndex());
    }
    if (rule.caughtUp()) {
      done = true;
      memory.sawLog();
      memory.sawLogsEnd(settings.group(), null);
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
      explain();
    }
    return pollNanos;
  }

  /** A group that has no log yet begins above every history that is known. */
  private @Nullable LogPosition committed() {
    long term = rule.hasLog() ? disk.term() : Math.max(disk.term(), rule.floorTerm());
    return term == 0
        ? memory.committedBy(settings.group())
        : memory.committedBy(settings.group(), term);
  }

  /**
   * A coordinator's groups share a folder. If one of them shows that the folders are old copies, an
   * election of another would make its part of the true folders look old in turn.
   */
  private boolean sharesOldFolder() {
    List<String> rolledBack = memory.rolledBackGroups();
    return !rolledBack.isEmpty() && !rolledBack.contains(settings.group());
  }

  private void explain() {
    RestartRule.Loss loss = rule.loss();
    if (loss == RestartRule.Loss.ROLLED_BACK && !rule.hasLog()) {
      // No candidate may have shown it a log, as in a replace. Those that have one can tell.
      loss = null;
    }
    if (loss == RestartRule.Loss.ALL_EMPTY) {
      LOG.warn("{} does not serve: {}", settings.name(), describe(loss));
    } else if (loss != null) {
      LOG.error("{} does not serve: {}", settings.name(), describe(loss));
    } else if (sharesOldFolder()) {
      LOG.error(
          "{} does not serve: these folders are older than what {} had committed.{}",
          settings.name(),
          memory.rolledBackGroups(),
          remedy());
    } else if (memory.isAgreed()) {
      LOG.info("{} is waiting for {}{}", settings.name(), rule.awaited(), outgoingHint());
    } else {
      LOG.info(
          "{} is waiting for most coordinators in its cluster file to answer, with the same numbers of shards and directories",
          settings.name());
    }
  }

  private String outgoingHint() {
    List<Address> unlisted =
        ReplicaLists.of(raft).stream()
            .flatMap(List::stream)
            .filter(replica -> !settings.replicas().contains(replica))
            .distinct()
            .toList();
    return unlisted.isEmpty() || raft.getLeaderId() != null
        ? ""
        : ". Its log lists %s, and its cluster file does not. If that is the old server of an unfinished replace, start it, empty if need be"
            .formatted(unlisted);
  }

  private String describe(RestartRule.Loss loss) {
    return switch (loss) {
      case ALL_EMPTY ->
          "every replica's data folder is empty, and there is no order to begin. "
              + whoOrders()
              + " Has it run before?"
              + remedy();
      case MOST_EMPTY ->
          "most replicas' data folders are empty, and the rest may lack writes." + remedy();
      case ROLLED_BACK ->
          "the group had committed " + rule.committed() + ", but no replica has it now." + remedy();
      case OTHER_HISTORY -> OTHER_HISTORY;
    };
  }

  private String whoOrders() {
    return GroupId.named(settings.group()).equals(GroupId.LEASES)
        ? "Just after init or rebuild-coordinator, run begin."
        : "A new group is ordered by the coordinator, once that has a leader.";
  }

  private String remedy() {
    return OWN_FOLDERS
        + (GroupId.named(settings.group()).isShard() ? SHARD_REMEDY : COORDINATOR_REMEDY);
  }
}
