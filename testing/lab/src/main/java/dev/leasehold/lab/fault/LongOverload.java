package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Fleet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Offers three times the cluster's best rate for a minute. The run fails if the answers fall far
 * below that rate, or if calls still fail some seconds after the load is back to normal.
 */
final class LongOverload {
  private static final double STEP_FACTOR = 1.4;
  private static final int STEP_SECONDS = 3;
  private static final double KEPT_UP_SHARE = 0.9;
  private static final int TIMES_BEST = 3;
  private static final int OVERLOAD_SECONDS = 60;
  private static final int WINDOW_SECONDS = 5;
  private static final double LEAST_SHARE_OF_BEST = 0.7;
  private static final int RECOVERY_SECONDS = 5;

  /** Answers a second. Writes are also counted alone, since reads from the heap would hide them. */
  private record Goodput(double calls, double writes) {
    static Goodput of(Fleet fleet, int from, int seconds) {
      double calls = IntStream.range(from, from + seconds).mapToLong(fleet.tally()::answered).sum();
      double writes = fleet.tally().writes(from, from + seconds).answered();
      return new Goodput(calls / seconds, writes / seconds);
    }

    @Override
    public String toString() {
      return "%,.0f calls and %,.0f writes a second".formatted(calls, writes);
    }
  }

  private LongOverload() {}

  static void inflict(Fleet fleet, Consumer<String> say) throws InterruptedException {
    double usual = fleet.rate();
    fleet.setOverloading(true);
    Goodput best = findBest(fleet, usual);
    int from = fleet.second() + 2;
    int until = from + OVERLOAD_SECONDS;
    fleet.offer(from, TIMES_BEST * best.calls);
    fleet.offer(until, usual);
    say.accept("overload: %d times the best rate, of %s".formatted(TIMES_BEST, best));
    fleet.sleepUntil(until);
    fleet.setOverloading(false);
    fleet.sleepUntil(until + RECOVERY_SECONDS + 2 * WINDOW_SECONDS);
    fleet.collect();

    Goodput worst = Goodput.of(fleet, from, WINDOW_SECONDS);
    for (int second = from; second < until; second += WINDOW_SECONDS) {
      Goodput each = Goodput.of(fleet, second, WINDOW_SECONDS);
      worst = new Goodput(Math.min(worst.calls, each.calls), Math.min(worst.writes, each.writes));
    }
    Goodput all = Goodput.of(fleet, from, OVERLOAD_SECONDS);
    fleet.tally().overloaded(all.writes, best.writes);
    int normal = until + RECOVERY_SECONDS;
    long lateErrors = fleet.tally().failed(normal, normal + WINDOW_SECONDS);
    String result =
        "%s were answered under overload, and %s in the worst %d s; %,d calls failed once it was %d s past"
            .formatted(all, worst, WINDOW_SECONDS, lateErrors, RECOVERY_SECONDS);
    if (worst.calls < LEAST_SHARE_OF_BEST * best.calls || lateErrors > 0) {
      fleet.tally().missedBar(result + ".");
    }
    say.accept(result);
  }

  /** Raises the rate until the cluster falls behind. Each step's first second is left out. */
  private static Goodput findBest(Fleet fleet, double usual) throws InterruptedException {
    fleet.collect();
    Goodput best = new Goodput(usual, Goodput.of(fleet, fleet.second() - 1, 1).writes);
    for (double offered = STEP_FACTOR * usual; ; offered *= STEP_FACTOR) {
      int from = fleet.second() + 1;
      fleet.offer(from, offered);
      fleet.sleepUntil(from + STEP_SECONDS + 0.5);
      fleet.collect();
      Goodput step = Goodput.of(fleet, from + 1, STEP_SECONDS - 1);
      if (step.calls < KEPT_UP_SHARE * offered) {
        return best;
      }
      best = step;
    }
  }
}
