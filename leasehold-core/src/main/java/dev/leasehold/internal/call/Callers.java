package dev.leasehold.internal.call;

import dev.leasehold.Priority;

/** What admission needs to know of the calls that are outside the engine. */
public interface Callers {
  /** Whether the answers that wait for their callbacks leave room for more. */
  boolean keepUp();

  /** Whether the calls in flight are at their limit, or nearly. */
  boolean areNearLimit();

  /** Returns how many calls are in flight. A large one counts as several. */
  int inFlight();

  /** Returns from how many calls in flight one of this priority is refused. */
  int most(Priority priority);

  /** Hears that a value of this size has come after its read had ended. */
  default void cameLate(int bytes) {}
}
