package dev.leasehold.server.reshape;

import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.store.Key;
import java.util.function.Predicate;

/** What a move needs of the leader of a group. */
public interface Leadership {
  /** Logs a step, and runs {@code then} right after {@link Holdings} has applied it. */
  void propose(Step step, Runnable then);

  /** Has the changes that {@link Cargo#isUnsettled} sees end soon, one way or the other. */
  void settle(Predicate<Key> keys);

  /** Whether all of the group's replicas can apply a page of floors. */
  default boolean takesFloors() {
    return false;
  }
}
