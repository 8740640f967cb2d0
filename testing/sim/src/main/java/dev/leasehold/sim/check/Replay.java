package dev.leasehold.sim.check;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Says what a serial order is, by running one from its start. A history passes only by an order
 * that passes here, so a mistake in the {@link Serializer}'s search cannot excuse a wrong answer.
 */
final class Replay {
  private Replay() {}

  /** Returns the first reason why {@code order} does not explain {@code history}, if any. */
  static Optional<String> flaw(List<Step> history, List<Step> order, int keys) {
    Set<Step> left = new HashSet<>(history);
    Set<Integer> followed = new HashSet<>();
    int[] states = new int[keys];
    long lastStart = Long.MIN_VALUE;
    for (Step step : order) {
      if (!left.remove(step)) {
        return Optional.of("repeated or invented: " + step);
      } else if (step.end() <= lastStart) {
        return Optional.of("ended before an earlier step started: " + step);
      } else if (followed.contains(step.request())) {
        return Optional.of("after a step that follows it: " + step);
      } else if (!step.fits(states)) {
        return Optional.of("saw another state: " + step);
      }
      lastStart = Math.max(lastStart, step.start());
      followed.addAll(step.follows());
      states = step.after(states);
    }
    return left.stream().filter(Step::certain).findAny().map(step -> "left out: " + step);
  }
}
