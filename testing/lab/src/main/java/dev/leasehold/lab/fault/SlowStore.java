package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.lab.process.Delay;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Makes all of the store's answers late, and fails the run if too few writes then succeed. */
final class SlowStore {
  private static final int SLOW_SECONDS = 10;

  /** The members' timeout, by which every call has ended. */
  private static final int TIMEOUT_SECONDS = 3;

  /**
   * A delay, and the share of the writes that must succeed under it. A write may need three answers
   * in a row: to a claim, to the commit before its own, and to that. Where three do not fit in the
   * timeout, only a write to an owned and quiet key can succeed.
   *
   * @param contendedShare the share if transfers and updates queue for keys. Those take turns at a
   *     key, one commit each, so a slow store leaves such a key no capacity to spare.
   */
  private record Step(long delayMillis, double share, double contendedShare) {}

  private static final List<Step> STEPS =
      List.of(
          new Step(100, 0.99, 0.95),
          new Step(600, 0.99, 0.5),
          new Step(1200, 0.9, 0.1),
          new Step(1800, 0.5, 0.1));

  private SlowStore() {}

  /** Takes each step in turn, or one of them if the fault is one of many. */
  static void inflict(
      Fleet fleet, Set<Integer> storePorts, boolean mixed, Random random, Consumer<String> say)
      throws IOException, InterruptedException {
    for (Step step : mixed ? List.of(STEPS.get(random.nextInt(STEPS.size()))) : STEPS) {
      // Calls that an earlier fault has held up end first.
      int from = fleet.second() + 1 + TIMEOUT_SECONDS;
      fleet.sleepUntil(from);
      say.accept("the store answers " + step.delayMillis + " ms later");
      fleet.delay(new Delay(TimeUnit.MILLISECONDS.toNanos(step.delayMillis), storePorts));
      fleet.sleepUntil(from + SLOW_SECONDS);
      fleet.delay(Delay.NONE);
      fleet.sleepUntil(from + SLOW_SECONDS + TIMEOUT_SECONDS);
      fleet.collect();

      Latencies writes = fleet.tally().writes(from, from + SLOW_SECONDS);
      long all = writes.answered() + writes.failed();
      String result =
          "%,d of %,d writes succeeded while the store was %d ms slower"
              .formatted(writes.answered(), all, step.delayMillis);
      double share = fleet.world().workload().isContended() ? step.contendedShare : step.share;
      if (writes.answered() < share * all) {
        fleet.tally().missedBar("Only " + result + ".");
      }
      say.accept(result);
    }
  }
}
