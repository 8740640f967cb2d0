package dev.leasehold.server.replication;

import dev.leasehold.server.disk.Durations;
import java.util.List;
import java.util.Map;

/**
 * One number that a role shows to monitoring, or one histogram.
 *
 * @param name ends in {@code _total} if the number only rises, until a restart or an election
 * @param value of a histogram, the sum of its nanoseconds
 * @param labels tell apart a group's figures of one name
 * @param buckets empty unless it is a histogram of {@link Durations}
 */
public record Figure(
    String name, String meaning, long value, Map<String, String> labels, List<Long> buckets) {
  public Figure(String name, String meaning, long value) {
    this(name, meaning, value, Map.of(), List.of());
  }

  /** Makes a histogram, whose name must end in {@code _seconds}. */
  public Figure(String name, String meaning, Durations durations) {
    this(name, meaning, durations.sumNanos(), Map.of(), durations.counts());
  }

  public Figure labelled(String label, String text) {
    return new Figure(name, meaning, value, Map.of(label, text), buckets);
  }
}
