package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.server.store.HistorySteps.ClosePeriod;

/** A leader's steps that make the periods of history and feeds older, and so drop them. */
final class HistoryUpkeep {
  private static final long LONGEST_AGE_GAP_MILLIS = 10_000;
  private static final int AGES_IN_PERIOD = 16;

  private final ShardState state;
  private final Proposals proposals;
  private final Env env;

  private long agedNanos;
  private boolean aging;

  HistoryUpkeep(ShardState state, Proposals proposals, Env env) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;

    this.agedNanos = env.clock().nanos();
  }

  void run() {
    if (!state.summary.history.inUse() || state.summary.loading) {
      return;
    }
    if (!aging && millisSinceAge() >= ageGapMillis()) {
      age();
    }
  }

  private long millisSinceAge() {
    return (env.clock().nanos() - agedNanos) / Timing.MILLISECOND_NANOS;
  }

  /** A shard whose feeds are all off goes on ageing, since that keeps its serials up to date. */
  private long ageGapMillis() {
    boolean hasFiled = state.summary.history.arrivals().newestMember() != 0;
    return state.summary.history.shortestPeriodMillis().stream()
        .map(millis -> Math.min(LONGEST_AGE_GAP_MILLIS, millis / AGES_IN_PERIOD))
        .findAny()
        .orElse(hasFiled ? LONGEST_AGE_GAP_MILLIS : Long.MAX_VALUE);
  }

  private void age() {
    long elapsedMillis = Timing.surelyWithin(millisSinceAge());
    agedNanos = env.clock().nanos();
    aging = true;
    proposals.propose(
        new Age(elapsedMillis, env.clock().wallMillis(), !state.cargo.isBeingCopied()),
        outcome -> aging = false);
    if (proposals.level().has(Level.V0_13)) {
      state.ownStorage.largePeriods().forEach(this::closeIfOpen);
    }
  }

  /** A merge needs room for a second copy of a period, so none may grow to much of the disk. */
  private void closeIfOpen(byte[] prefix) {
    if (prefix[0] == HistoryLayout.START[0]
        || prefix[0] == FeedLayout.ENTRIES[0]
        || prefix[0] == FeedLayout.LOCATORS[0]) {
      Buffer in = new Buffer(prefix).skipBytes(1);
      ClosePeriod step = new ClosePeriod(Wire.getString(in), in.readLong(), in.readLong());
      if (state.summary.history.of(step.table()).isOpen(step.era(), step.period())) {
        proposals.propose(step);
      }
    }
  }
}
