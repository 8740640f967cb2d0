package dev.leasehold.lab.measure;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a span cost. A thread is named by its kind of process and its own name, without numbers.
 *
 * @param cpuSeconds by kind of process
 * @param memoryMib by kind of process, at the end
 * @param threadSeconds of CPU, by thread
 * @param switches how often a core was given, by thread
 */
public record Costs(
    Map<String, Double> cpuSeconds,
    Map<String, Double> memoryMib,
    Map<String, Double> threadSeconds,
    Map<String, Double> switches) {
  /** For a span whose costs are not known. */
  public static final Costs NONE = new Costs(Map.of(), Map.of(), Map.of(), Map.of());

  /** Returns the CPU by thread, and that of threads that ended, as a JVM's spare compilers do. */
  Map<String, Double> everyThreadSeconds() {
    Map<String, Double> all = new TreeMap<>(threadSeconds);
    Map<String, Double> rest = new TreeMap<>();
    threadSeconds.forEach(
        (name, seconds) -> rest.merge(name.substring(0, name.indexOf('/')), -seconds, Double::sum));
    rest.forEach(
        (kind, minus) ->
            all.put(kind + "/(ended)", Math.max(0, cpuSeconds.getOrDefault(kind, 0.0) + minus)));
    return all;
  }

  Costs plus(Costs other) {
    return new Costs(
        Span.add(cpuSeconds, other.cpuSeconds, Double::sum),
        Span.add(memoryMib, other.memoryMib, Double::sum),
        Span.add(threadSeconds, other.threadSeconds, Double::sum),
        Span.add(switches, other.switches, Double::sum));
  }
}
