package dev.leasehold.internal.history;

import dev.leasehold.History;

/**
 * Which records hold their whole value, so that a reader need not come all the way from the
 * present.
 *
 * <p>A record's place is its version plus its index. A procedure that left timers alone holds its
 * whole value only at places that {@link #LEAST_GAP} does not divide. Any other write but a
 * deletion, in any release, does so only at those that it divides. That is a part of the stored
 * format.
 */
final class WholeValues {
  /** Larger values are whole less often, which keeps the cost near this much a record. */
  private static final int BYTES_PER_RECORD = 8;

  private static final int LEAST_GAP = 64;
  private static final int MOST_GAP = 1024;

  private WholeValues() {}

  static boolean isDue(History.Id id, int valueBytes, boolean withoutTimers) {
    int gap =
        Math.max(
            LEAST_GAP, Math.min(MOST_GAP, Integer.highestOneBit(valueBytes / BYTES_PER_RECORD)));
    // The two gaps share no factor, so two kinds of write that take turns cannot miss both.
    return withoutTimers ? place(id) % (gap + 1) == 0 && rulesOutTimers(id) : place(id) % gap == 0;
  }

  /** Whether this place is kept for procedures that left timers alone. */
  static boolean rulesOutTimers(History.Id id) {
    return place(id) % LEAST_GAP != 0;
  }

  private static long place(History.Id id) {
    return id.version() + id.index();
  }
}
