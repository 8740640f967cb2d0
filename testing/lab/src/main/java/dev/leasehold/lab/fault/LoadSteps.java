package dev.leasehold.lab.fault;

import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.measure.Latencies;
import dev.leasehold.lab.measure.Series;
import dev.leasehold.lab.measure.Timeline;
import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Sampler;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Offers given multiples of the run's rate, one after another, and says what became of each. The
 * steps do not depend on the answers, so two builds can be compared step by step.
 */
final class LoadSteps {
  /** Every call has ended by so long after it was due. */
  private static final int LAST_ANSWER_SECONDS = 3;

  private static final int BUSIEST_THREADS = 6;

  /** One step, which is written as {@code TIMES:SECONDS}. */
  record Step(double times, int seconds) {
    static Step parse(String text) {
      if (!text.matches("\\d+(\\.\\d+)?:[1-9]\\d{0,3}")) {
        throw new IllegalArgumentException("A step is TIMES:SECONDS, such as 3:10, not " + text);
      }
      String[] parts = text.split(":", -1);
      return new Step(Double.parseDouble(parts[0]), Integer.parseInt(parts[1]));
    }
  }

  private LoadSteps() {}

  static void inflict(Fleet fleet, List<Step> steps, Consumer<String> say)
      throws InterruptedException {
    double usual = fleet.rate();
    int first = fleet.second() + 1;
    int until = first;
    for (Step step : steps) {
      fleet.offer(until, step.times * usual);
      until += step.seconds;
    }
    fleet.offer(until, usual);
    Sampler sampler = fleet.newSampler();
    sampler.keepLooking();
    fleet.setOverloading(true);
    fleet.sleepUntil(until);
    fleet.setOverloading(false);
    Activity activity = sampler.finish("steps");
    fleet.sleepUntil(until + LAST_ANSWER_SECONDS);
    fleet.collect();

    int from = first;
    for (Step step : steps) {
      Timeline calls = new Timeline();
      calls.add(fleet.tally().latencies(from, from + step.seconds));
      double began = fleet.instantOf(from).toEpochMilli() / 1000.0;
      say.accept(
          "step of %.0f/s: %s; cores: %s"
              .formatted(
                  step.times * usual,
                  outcome(calls, step.seconds),
                  busiest(activity.perSecond(began, began + step.seconds))));
      from += step.seconds;
    }
  }

  private static String outcome(Timeline calls, int seconds) {
    Latencies writes = calls.writes(0, seconds);
    Latencies quiet = calls.sum(0, seconds, Series.QUIET_READ, Series.QUIET_WRITE);
    List<String> failedBySecond =
        IntStream.range(0, seconds)
            .mapToObj(second -> calls.sum(second, second + 1, Series.values()).failed() + "")
            .toList();
    return "%d writes/s, %d reads/s; %d of %d quiet calls failed, write p99 %.0f ms; failed by second: %s"
        .formatted(
            writes.answered() / seconds,
            calls.reads(0, seconds).answered() / seconds,
            quiet.failed(),
            quiet.failed() + quiet.answered(),
            calls.sum(0, seconds, Series.QUIET_WRITE).percentileMillis(99),
            String.join(" ", failedBySecond));
  }

  private static String busiest(Activity.Interval second) {
    return second.threads().entrySet().stream()
        .sorted(Comparator.comparingDouble(each -> -each.getValue().ran()))
        .limit(BUSIEST_THREADS)
        .map(each -> "%s %.1f".formatted(each.getKey(), each.getValue().ran()))
        .collect(Collectors.joining(", "));
  }
}
