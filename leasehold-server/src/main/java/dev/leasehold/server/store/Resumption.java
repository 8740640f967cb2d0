package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Regained;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Poll;
import dev.leasehold.server.store.SpanMessages.Resolve;
import dev.leasehold.server.store.Steps.Tick;
import dev.leasehold.store.HistorySetting;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a shard from serving after trust-disk, until the coordinator has given it back what it may
 * have lost of the {@link StoreFacts}. It also tells the coordinator those that it has.
 */
final class Resumption {
  /** The most settings in one answer. */
  static final int MOST_TOLD = 8192;

  private static final long EXPLAIN_GAP_NANOS = 5 * Timing.SECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(Resumption.class);

  private final ShardState state;
  private final ReplicatedLog<?> log;
  private final Proposals proposals;
  private final long trustedHistory;
  private long explainNanos;

  Resumption(ShardState state, ReplicatedLog<?> log, Proposals proposals, long now) {
    this.state = state;
    this.log = log;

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

  /** Whether one answer has no room for all settings. */
  boolean hasManySettings() {
    return state.summary.history.settings().skip(MOST_TOLD).findAny().isPresent();
  }

  long settingsNoted() {
    return state.summary.history.settingsNoted();
  }

  /** Returns the facts, with as many of the wanted settings as suit one answer. */
  StoreFacts facts(Predicate<HistorySetting> wanted) {
    return factsWith(state.summary.history.settings().filter(wanted).limit(MOST_TOLD).toList());
  }

  StoreFacts allFacts() {
    return factsWith(state.summary.history.settings().toList());
  }

  StoreFacts factsWith(List<HistorySetting> settings) {
    return new StoreFacts(state.summary.hasTimers, state.summary.versionFloor, settings);
  }

  /** Leaves the facts out if they have the digest that was heard. */
  ShardIs describe(@Nullable StoreFacts facts, long heard) {
    return new ShardIs(
        state.describeFence(),
        isAwaited() ? trustedHistory : 0,
        facts == null || facts.digest() == heard ? null : facts);
  }

  /** Answers at once if it cannot obey yet, since the coordinator's leases rest on answers. */
  void resume(Caller caller, Resume order) {
    boolean obeys = order.history() == trustedHistory;
    proposals.propose(
        obeys ? order : Tick.BARRIER,
        outcome -> caller.reply(describe(hasManySettings() ? null : allFacts(), 0)));
  }

  void regain(Caller caller, Regain order) {
    boolean obeys = order.some().history() == trustedHistory && log.level().has(Level.V0_13);
    proposals.propose(
        obeys ? order : Tick.BARRIER,
        outcome -> caller.reply(obeys ? new Regained(state.describeFence()) : describe(null, 0)));
  }

  void explain(long now) {
    if (now >= explainNanos) {
      explainNanos = now + EXPLAIN_GAP_NANOS;
      LOG.warn("shard-{} {}", state.holdings.group(), FenceMessages.AWAITS_RESUME);
    }
  }
}
