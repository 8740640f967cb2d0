package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.LogMark;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Halts a group that has a leader, and turns out to lack what a caller was once answered from. The
 * {@link RestartRule} keeps such a group from electing one, but only if the witness is heard in
 * time. A halt is logged, so it outlasts elections and restarts, and only a new history ends it.
 */
final class LossWatch {
  private static final Logger LOG = LoggerFactory.getLogger(LossWatch.class);
  private static final long EXPLAIN_NANOS = 5 * Timing.SECOND_NANOS;

  private final Env env;
  private final ReplicaSettings settings;
  private final ReplicatedLog<?> log;
  private final RestartRule.Disk disk;
  private final boolean shard;
  private Reigns reigns = new Reigns();
  private boolean founder;

  /** The term that this replica leads, or 0. */
  private long term;

  private long origin;
  private boolean reignProposed;
  private @Nullable LogMark missing;
  private boolean lossProposed;
  private long explainNanos;

  LossWatch(Env env, ReplicaSettings settings, ReplicatedLog<?> log, RestartRule.Disk disk) {
    this.env = env;
    this.settings = settings;
    this.log = log;
    this.disk = disk;
    this.shard = GroupId.named(settings.group()).isShard();
  }

  /** Says whether this replica has begun its group's log, with no trust-disk then or since. */
  void setFounder(boolean is) {
    founder = is;
  }

  /** Call it before anything else is appended in the term. */
  void startedLeading(long newTerm) {
    term = newTerm;
    origin = reigns.originFor(term, founder);
    reignProposed = false;
    lossProposed = false;
    lead();
  }

  void stoppedLeading() {
    term = 0;
    missing = null;
  }

  /** See {@link ReplicatedLog#trustedHistory}. */
  long trustedHistory() {
    return Math.max(0, -origin);
  }

  /** Appends what is due. */
  void lead() {
    if (!reignProposed) {
      reignProposed = true;
      log.append(Reigns.beginning(term, env.random().nextLong(), origin), null);
    }
    if (missing != null && !lossProposed) {
      lossProposed = true;
      log.append(Reigns.loss(term, missing), null);
    }
  }

  /** Returns what a leader's answers are marked with. Only a leader checks marks, or gives any. */
  @Nullable LogMark mark() {
    return term == 0 ? null : reigns.newest();
  }

  /** Takes a caller's mark. A leader that lacks it is halted from now on. */
  void check(LogMark shown) {
    if (term != 0 && !holds(shown) && !isGivenUp(shown) && !isHalted()) {
      missing = shown;
      LOG.warn(
          "{} lacks {}, which a caller has seen. Either it no longer leads, or data is lost",
          settings.name(),
          new LogPosition(shown.term(), shown.index()));
    }
  }

  /** A mark with no index is the registry's, and names only the history that is to serve. */
  private boolean holds(LogMark shown) {
    return shown.index() == 0
        ? Terms.history(shown.term()) == Terms.history(term)
        : reigns.holds(shown);
  }

  /**
   * The coordinator's groups may be rebuilt, and by a clock that has gone back. A shard's earlier
   * history is given up only by trust-disk.
   */
  private boolean isGivenUp(LogMark shown) {
    long own = Terms.history(term);
    long theirs = Terms.history(shown.term());
    return shard ? theirs < own && !founder && own != reigns.unorderedHistory() : theirs != own;
  }

  /** Whether the replica must answer no call. */
  boolean isHalted() {
    return missing != null || lossTerm() != 0;
  }

  /** Returns the term in which the group logged the loss that halts it, or 0. */
  long lossTerm() {
    return reigns.lossIn(0) == 0 ? 0 : reigns.lossIn(disk.term());
  }

  /** Says why the group is halted, if it is, and returns when to call this again. */
  long explain() {
    if (lossTerm() == 0) {
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (now >= explainNanos) {
      explainNanos = now + EXPLAIN_NANOS;
      LOG.error(
          "{} does not serve: a running process has been answered from entries that no replica has"
              + " now, and the group had already gone on without them. Restore a backup for a shard, which loses the writes since it was taken,"
              + " or run rebuild-coordinator for the coordinator. To go on with these folders, or"
              + " with the lost ones once all are back, stop every member and run trust-disk, which loses the writes that they lack",
          settings.name());
    }
    return explainNanos;
  }

  /** Takes each committed entry, and returns whether it is none of the role's. */
  boolean apply(long index, byte[] entry) {
    return reigns.apply(index, entry);
  }

  Role.Snapshot addTo(Role.Snapshot snapshot) {
    return reigns.addTo(snapshot);
  }

  void restore(Path folder) throws IOException {
    reigns = Reigns.restore(folder);
  }
}
