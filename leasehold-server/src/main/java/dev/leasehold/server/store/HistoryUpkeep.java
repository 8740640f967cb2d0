package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.server.store.HistorySteps.Scrub;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * A leader's background work on history and feeds: it drops old periods, and deletes what erasures
 * hide.
 */
final class HistoryUpkeep {
  private static final long LONGEST_AGE_GAP_MILLIS = 10_000;
  private static final int AGES_IN_PERIOD = 16;

  private final ShardState state;
  private final Proposals proposals;
  private final Env env;
  private final BooleanSupplier leading;
  private long agedNanos;
  private boolean aging;
  private boolean scrubbing;

  HistoryUpkeep(ShardState state, Proposals proposals, Env env, BooleanSupplier leading) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;
    this.leading = leading;
    this.agedNanos = env.clock().nanos();
    // This replica may have led before, and lost the step that was to delete what it had found.
    state.history.mayHaveMarks = true;
  }

  /** Whether an erasure may still hide records that have not been deleted. */
  boolean mayHaveMarks() {
    return scrubbing || state.history.mayHaveMarks;
  }

  void run() {
    if (!state.summary.history.inUse() || state.summary.loading) {
      return;
    }
    if (!aging && millisSinceAge() >= ageGapMillis()) {
      age();
    }
    if (!scrubbing && state.history.mayHaveMarks) {
      scrub();
    }
  }

  private long millisSinceAge() {
    return (env.clock().nanos() - agedNanos) / Timing.MILLISECOND_NANOS;
  }

  /** A shard whose feeds are all off goes on ageing, since that keeps its serials up to date. */
  private long ageGapMillis() {
    boolean hasFiled = state.summary.history.arrivals().newestMember() != 0;
    return state.summary.history.allKept().stream()
        .mapToLong(table -> Math.min(LONGEST_AGE_GAP_MILLIS, table.periodMillis() / AGES_IN_PERIOD))
        .min()
        .orElse(hasFiled ? LONGEST_AGE_GAP_MILLIS : Long.MAX_VALUE);
  }

  private void age() {
    long elapsedMillis = Timing.surelyWithin(millisSinceAge());
    agedNanos = env.clock().nanos();
    aging = true;
    proposals.propose(
        new Age(elapsedMillis, env.clock().wallMillis(), !state.history.isBeingCopied),
        outcome -> aging = false);
  }

  private void scrub() {
    scrubbing = !proposals.isFull() && !state.storage.congested() && !state.holdings.isSealed();
    state.history.mayHaveMarks = !scrubbing;
    if (scrubbing) {
      List<TableHistory.Extent> tables = state.summary.history.extents();
      RangeMap map = state.holdings.map();
      int shard = state.holdings.group();
      Tasks.then(
          state.storage.read(cursor -> new HistorySearch(cursor).nextScrub(tables, map, shard)),
          env,
          this::found);
    }
  }

  private void found(Scrub step) {
    if (step.records().isEmpty() && step.marks().isEmpty()) {
      scrubbing = false;
    } else if (leading.getAsBoolean()) {
      proposals.propose(step, outcome -> scrub());
    }
  }
}
