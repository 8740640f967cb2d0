package dev.leasehold.server.store;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.disk.Durations;
import dev.leasehold.server.replication.Figure;
import java.util.List;

/** Times a leader's commits, reads and scans, for their answers and for monitoring. */
final class ShardTimes {
  /** How a request's time is counted. */
  enum Kind {
    COMMIT,
    /** Its wait for the other shards counts as replication. */
    COMMIT_ON_SEVERAL_SHARDS,
    READ,
    SCAN,
    /** It may wait on purpose, so it is not timed. */
    OTHER;

    static Kind of(Message request) {
      if (request instanceof CommitWrites) {
        return COMMIT;
      } else if (request instanceof ReadKey || request instanceof FindReceipt) {
        return READ;
      }
      return request instanceof ScanKeys ? SCAN : OTHER;
    }
  }

  private static final long UNKNOWN = Long.MIN_VALUE;

  private static final long SLOW_COMMIT_NANOS = 15 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final Durations commitQueue = new Durations();
  private final Durations readQueue = new Durations();
  private final Durations replication = new Durations();
  private final Durations scans = new Durations();
  private long arrivedNanos = UNKNOWN;

  /** While an entry of this leader's is applied, how long it took to replicate; otherwise 0. */
  private long replicatedNanos;

  private long usualCommitNanos;
  private long lastCommitNanos;

  ShardTimes(Env env) {
    this.env = env;
  }

  /** Returns when this turn's requests reached the process, which was before they were read. */
  long arrivedNanos() {
    if (arrivedNanos == UNKNOWN) {
      arrivedNanos = env.clock().nanos() - env.queuedNanos();
    }
    return arrivedNanos;
  }

  void endTurn() {
    arrivedNanos = UNKNOWN;
  }

  /** Runs the applying of an entry. Its wait for this thread was no part of its replication. */
  void apply(long readyNanos, Runnable applying) {
    replicatedNanos = Math.max(0, arrivedNanos() - readyNanos);
    replication.add(replicatedNanos);
    applying.run();
    replicatedNanos = 0;
  }

  /** Whether commits have lately been so slow that background work should make way. */
  boolean areCommitsSlow() {
    return usualCommitNanos > SLOW_COMMIT_NANOS
        && env.clock().nanos() - lastCommitNanos < Timing.SECOND_NANOS;
  }

  /** Counts a request that is answered now, and returns what its answer says of its time. */
  Spent answered(Kind kind, long sinceNanos) {
    if (kind == Kind.OTHER) {
      return Spent.NONE;
    }
    long nanos = env.clock().nanos() - sinceNanos;
    if (kind == Kind.COMMIT) {
      usualCommitNanos += (nanos - usualCommitNanos) / 64;
      lastCommitNanos = sinceNanos + nanos;
    }
    long replicating =
        switch (kind) {
          case COMMIT -> Math.min(nanos, replicatedNanos);
          case COMMIT_ON_SEVERAL_SHARDS -> Math.max(0, nanos - env.queuedNanos());
          default -> 0;
        };
    (kind == Kind.SCAN ? scans : kind == Kind.READ ? readQueue : commitQueue)
        .add(nanos - replicating);
    return nanos < Spent.LEAST_NANOS
        ? Spent.NONE
        : Spent.of(Phase.SHARD_QUEUE, nanos - replicating, Phase.REPLICATION, replicating);
  }

  List<Figure> figures() {
    String queued = "How long requests were at the leader, apart from their replication";
    return List.of(
        new Figure("store_queue_seconds", queued, commitQueue).labelled("request", "commit"),
        new Figure("store_queue_seconds", queued, readQueue).labelled("request", "read"),
        new Figure(
            "store_replication_seconds",
            "How long log entries took to be synced on a majority",
            replication),
        new Figure("store_scan_seconds", "How long pages of scans took, with their queue", scans));
  }
}
