package dev.leasehold.server.store;

import org.jspecify.annotations.Nullable;

/**
 * What came of applying a step.
 *
 * @param blocker the attempt that has locked one of the step's keys, so that the step did nothing
 *     and may be tried again once that attempt is finished
 */
record Outcome(boolean accepted, @Nullable Attempt blocker) {
  static final Outcome ACCEPTED = new Outcome(true, null);
  static final Outcome REFUSED = new Outcome(false, null);
}
