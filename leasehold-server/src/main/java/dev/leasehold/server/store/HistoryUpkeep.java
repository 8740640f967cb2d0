package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.store.HistorySteps.Age;
import dev.leasehold.server.store.HistorySteps.Scrub;
import java.util.List;
import java.util.function.BooleanSupplier;

/** A leader's background work on history: it drops old periods, and deletes what erasures hide. */
final class HistoryUpkeep {
  private final ShardState state;
  private final Proposals proposals;
  private final Env env;
  private final BooleanSupplier leading;
  private boolean aging;
  private boolean scrubbing;

  HistoryUpkeep(ShardState state, Proposals proposals, Env env, BooleanSupplier leading) {
    this.state = state;
    this.proposals = proposals;
    this.env = env;
    this.leading = leading;
    // This replica may have led before, and lost the step that was to delete what it had found.
    state.history.mayHaveMarks = true;
  }

  void run() {
    if (!state.summary.history.inUse() || state.summary.loading) {
      return;
    }
    // A slow clock must not date the end of a period before the records in it.
    Age age = new Age(Math.max(env.clock().wallMillis(), state.history.lastRecordMillis));
    if (!aging && state.history.isDue(age)) {
      aging = true;
      proposals.propose(age, outcome -> aging = false);
    }
    if (!scrubbing && state.history.mayHaveMarks) {
      scrub();
    }
  }

  private void scrub() {
    scrubbing = !proposals.isFull() && !state.storage.congested() && !state.holdings.isSealed();
    state.history.mayHaveMarks = !scrubbing;
    if (scrubbing) {
      List<TableHistory> tables = state.summary.history.all();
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
