package dev.leasehold.postgres;

import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Drops old records and entries, one range of tables and feeds in each step. A step holds a lock
 * that a new topic's first commit needs, so it must be short however many topics there are. Ranges
 * that have much to drop take turns with the rest of the pass.
 */
final class HistoryPurge {
  static final int RANGE_IDS = 256;

  private static final int HAS_MORE = 1;
  private static final int HAS_NEXT_RANGE = 2;

  private final Set<Step> steps = new LinkedHashSet<>();

  /** The first id of the range that the pass comes to next, or -1 between passes. */
  private int nextId = -1;

  /**
   * One call to the database.
   *
   * @param fromStart whether it also looks behind the places where the last purges ended
   */
  record Step(int firstId, boolean fromStart) {
    int run(Session session) throws SQLException {
      return session.call(
          Integer.class,
          "purge_history_range",
          HistoryRemovals.STEP_RECORDS,
          HistoryRemovals.STEP_BYTES,
          System.currentTimeMillis(),
          fromStart,
          firstId,
          firstId + RANGE_IDS - 1);
    }
  }

  boolean isInPass() {
    return nextId >= 0;
  }

  void beginPass(boolean fromStart) {
    nextId = 0;
    steps.add(new Step(0, fromStart));
  }

  /** Returns null if nothing is left to do before the next pass. */
  @Nullable Step next() {
    return steps.isEmpty() ? null : steps.iterator().next();
  }

  /** Hears a step's answer. If it had none, the pass ends. */
  void ended(Step step, @Nullable Integer answer) {
    steps.remove(step);
    int flags = answer == null ? 0 : answer;
    if (step.firstId == nextId) {
      nextId = (flags & HAS_NEXT_RANGE) == 0 ? -1 : nextId + RANGE_IDS;
      if (isInPass()) {
        steps.add(new Step(nextId, step.fromStart));
      }
    }
    if ((flags & HAS_MORE) != 0) {
      steps.add(new Step(step.firstId, false));
    }
  }
}
