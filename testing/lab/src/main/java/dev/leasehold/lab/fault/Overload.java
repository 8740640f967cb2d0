package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Fleet;
import java.util.function.Consumer;

/** Offers five times what the cluster can take, after finding out how much that is. */
final class Overload {
  private static final int TIMES_CAPACITY = 5;
  private static final int OVERLOAD_SECONDS = 5;
  private static final int STEP_FACTOR = 3;
  private static final int MAX_STEPS = 10;
  private static final double KEPT_UP_SHARE = 0.8;

  private Overload() {}

  static void inflict(Fleet fleet, Consumer<String> say) throws InterruptedException {
    double usual = fleet.rate();
    double capacity = usual;
    fleet.collect();
    double bestWrites = fleet.tally().writes(fleet.second() - 1, fleet.second()).answered();
    fleet.setOverloading(true);
    for (int step = 0; step < MAX_STEPS; step++) {
      double offered = STEP_FACTOR * capacity;
      int second = fleet.second() + 1;
      fleet.offer(second, offered);
      fleet.sleepUntil(second + 1.2);
      fleet.collect();
      long answered = fleet.tally().answered(second);
      capacity = Math.max(capacity, (double) answered);
      bestWrites =
          Math.max(bestWrites, (double) fleet.tally().writes(second, second + 1).answered());
      if (answered < KEPT_UP_SHARE * offered) {
        break;
      }
    }
    int from = fleet.second() + 1;
    fleet.offer(from, TIMES_CAPACITY * capacity);
    fleet.offer(from + OVERLOAD_SECONDS, usual);
    say.accept("overload: %d times a capacity of %,.0f/s".formatted(TIMES_CAPACITY, capacity));
    fleet.sleepUntil(from + OVERLOAD_SECONDS);
    say.accept("the load is back at %,.0f/s".formatted(usual));
    fleet.setOverloading(false);
    fleet.sleepUntil(from + 2 * OVERLOAD_SECONDS);
    fleet.collect();
    double writes = fleet.tally().writes(from, from + OVERLOAD_SECONDS).answered();
    fleet.tally().overloaded(writes / OVERLOAD_SECONDS, bestWrites);
  }
}
