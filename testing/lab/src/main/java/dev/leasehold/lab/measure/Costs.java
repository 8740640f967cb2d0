package dev.leasehold.lab.measure;

import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Use;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * What a span cost. A thread is named by its kind of process and its own name, without numbers.
 *
 * @param cpuSeconds by kind of process
 * @param memoryMib by kind of process, at the end
 * @param machines what each host did meanwhile
 */
public record Costs(
    Map<String, Double> cpuSeconds, Map<String, Double> memoryMib, List<Activity> machines) {
  /** For a span whose costs are not known. */
  public static final Costs NONE = new Costs(Map.of(), Map.of(), List.of());

  /** Returns how often a core was given, by thread. */
  Map<String, Double> switches() {
    return byThread(Use::switches);
  }

  private Map<String, Double> byThread(ToDoubleFunction<Use> figure) {
    return machines.stream()
        .map(machine -> machine.byThread(figure))
        .reduce(Map.of(), (sum, more) -> Span.add(sum, more, Double::sum));
  }

  /** Returns the CPU by thread, and that of threads that ended, as a JVM's spare compilers do. */
  Map<String, Double> everyThreadSeconds() {
    Map<String, Double> threadSeconds = byThread(Use::ran);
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
        Span.join(machines, other.machines));
  }
}
