package dev.leasehold.internal.owner;

import dev.leasehold.Limits;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.key.Draft;
import dev.leasehold.store.Key;
import java.util.List;

/**
 * Keeps expired values from outgrowing a transaction's commit. They do not count against its limit,
 * but its history and its changes would carry them.
 */
public final class DueValues {
  /** Has a key's owner remove a value that expires by then. The calling half does that. */
  @FunctionalInterface
  public interface Removals {
    void expire(Key key, long byMillis, long deadlineNanos);
  }

  private final Clock clock;
  private final Removals removals;

  DueValues(Clock clock, Removals removals) {
    this.clock = clock;
    this.removals = removals;
  }

  /** Returns whether some of these keys' values must go first, and starts to remove them if so. */
  boolean goFirst(List<Draft> drafts, long deadlineNanos) {
    long bytes = 0;
    for (int i = 0; i < drafts.size(); i++) {
      bytes += drafts.get(i).value.size();
    }
    if (bytes <= Limits.MAX_TRANSACTION_BYTES) {
      return false;
    }
    List<Draft> due = drafts.stream().filter(draft -> draft.value.isDue(clock)).toList();
    due.forEach(draft -> removals.expire(draft.key, draft.value.expiresMillis(), deadlineNanos));
    return !due.isEmpty();
  }
}
