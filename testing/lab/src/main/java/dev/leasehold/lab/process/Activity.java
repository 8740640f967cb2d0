package dev.leasehold.lab.process;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What one machine did over some time.
 *
 * @param kind what it ran, such as "members" or "store"
 */
public record Activity(String kind, List<Interval> intervals) {
  /**
   * What was used between two times, which are seconds since 1970.
   *
   * @param threads by kind of process and name of thread
   * @param processes by name
   */
  public record Interval(
      double from,
      double until,
      Cores cores,
      Map<String, Use> threads,
      Map<String, Use> processes) {}

  /**
   * Returns the use for each second between two times. An interval counts by how much of it lies
   * between.
   */
  public Interval perSecond(double from, double until) {
    Cores cores = Cores.NONE;
    Map<String, Use> threads = new TreeMap<>();
    Map<String, Use> processes = new TreeMap<>();
    for (Interval each : intervals) {
      double overlap = Math.min(until, each.until) - Math.max(from, each.from);
      if (overlap > 0) {
        double weight = overlap / (each.until - each.from) / (until - from);
        cores = cores.plus(each.cores.times(weight));
        each.threads.forEach((name, use) -> threads.merge(name, use.times(weight), Use::plus));
        each.processes.forEach((name, use) -> processes.merge(name, use.times(weight), Use::plus));
      }
    }
    return new Interval(from, until, cores, threads, processes);
  }

  /** Returns one figure of all the intervals together, by thread. */
  public Map<String, Double> byThread(ToDoubleFunction<Use> figure) {
    Map<String, Double> sums = new TreeMap<>();
    intervals.forEach(
        each ->
            each.threads.forEach(
                (name, use) -> sums.merge(name, figure.applyAsDouble(use), Double::sum)));
    return sums;
  }
}
