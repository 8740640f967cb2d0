package dev.leasehold.server.store;

import org.jspecify.annotations.Nullable;

/**
 * What came of applying a step.
 *
 * @param blocker the attempt that has locked one of the step's keys, so that the step did nothing
 *     and may be tried again once that attempt is finished
 */
record Outcome(boolean accepted, @Nullable Attempt blocker, boolean elsewhere) {
  static final Outcome ACCEPTED = new Outcome(true, null);

  /** The step did nothing, since one of its keys is another shard's or is being handed over. */
  static final Outcome ELSEWHERE = new Outcome(false, null, true);

  static final Outcome REFUSED = new Outcome(false, null);

  Outcome(boolean accepted, @Nullable Attempt blocker) {
    this(accepted, blocker, false);
  }
}
