package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.server.store.Steps.Tick;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard from serving after trust-disk, until the coordinator has given it back what it may
 * have lost of the {@link StoreFacts}. It also tells the coordinator those that it has.
 */
final class Resumption {
  private static final long EXPLAIN_GAP_NANOS = 5 * Timing.SECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

  private final ShardState state;
  private final Proposals proposals;
  private final long trustedHistory;
  private long explainNanos;

  Resumption(ShardState state, ReplicatedLog<?> log, Proposals proposals, long now) {
    this.state = state;

    this.proposals = proposals;
    this.trustedHistory = log.trustedHistory();
    this.explainNanos = now + EXPLAIN_GAP_NANOS;
  }

  boolean isAwaited() {
    return trustedHistory > state.summary.resumedHistory;
  }

  /** Attempts may end meanwhile, since their locks hold up other shards. No key may move. */
  boolean holdsBack(Message request) {
    return isAwaited()
        && !(request instanceof Resolve
            || request instanceof Poll
            || request instanceof Finish
            || (request instanceof Survey survey && survey.move() == null));
  }

  StoreFacts facts() {
    Summary summary = state.summary;
    return new StoreFacts(summary.hasTimers, summary.versionFloor, summary.history.settings());
  }

  ShardIs describe(long heard) {
    StoreFacts facts = facts();
    return new ShardIs(
        state.describeFence(),
        isAwaited() ? trustedHistory : 0,
        facts.digest() == heard ? null : facts);
  }

  /** Answers at once if it cannot obey yet, since the coordinator's leases rest on answers. */
  void resume(Caller caller, Resume order) {
    boolean obeys = order.history() == trustedHistory;
    proposals.propose(obeys ? order : Tick.BARRIER, outcome -> caller.reply(describe(0)));
  }

  void explain(long now) {
    if (now >= explainNanos) {
      explainNanos = now + EXPLAIN_GAP_NANOS;
      LOG.warn("shard-{} {}", state.holdings.group(), FenceMessages.AWAITS_RESUME);
    }
  }
}
