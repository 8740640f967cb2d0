package dev.leasehold.audit.check;

import java.util.Arrays;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The counts and the violations of a run. Any thread may add to it. */
public final class Verdict {
  private static final int EXAMPLES = 5;

  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<Rule, Long> violations = new TreeMap<>();

  /** Counts a violation, and prints the first few of each rule with their evidence. */
  public synchronized void violation(Rule rule, Object... evidence) {
    if (violations.merge(rule, 1L, Long::sum) <= EXAMPLES) {
      System.out.println("VIOLATION " + rule);
      Arrays.stream(evidence).forEach(line -> System.out.println("    " + line));
    }
  }

  public synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  public synchronized Set<Rule> broken() {
    return Set.copyOf(violations.keySet());
  }

  @Override
  public synchronized String toString() {
    StringBuilder text = new StringBuilder();
    counts.forEach((what, count) -> text.append(String.format("%,12d  %s%n", count, what)));
    return text + (violations.isEmpty() ? "No violation." : "VIOLATIONS: " + violations);
  }
}
