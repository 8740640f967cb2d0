package dev.leasehold.lab.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts the violations that any thread finds, and keeps the first few of each kind. */
final class Findings {
  private static final int EXAMPLES_OF_A_KIND = 3;

  private final Timeline timeline;
  private final Map<Violation.Kind, List<Violation>> examples = new EnumMap<>(Violation.Kind.class);
  private long count;

  Findings(Timeline timeline) {
    this.timeline = timeline;
  }

  synchronized void add(Violation.Kind kind, String summary, Call... evidence) {
    count++;
    List<Violation> kept = examples.computeIfAbsent(kind, unused -> new ArrayList<>());
    if (kept.size() < EXAMPLES_OF_A_KIND) {
      var account = new StringBuilder(summary);
      Arrays.stream(evidence)
          .distinct()
          .forEach(call -> account.append("\n    ").append(timeline.describe(call)));
      kept.add(new Violation(kind, account.toString()));
    }
  }

  synchronized long count() {
    return count;
  }

  synchronized List<Violation> examples() {
    return examples.values().stream().flatMap(List::stream).toList();
  }
}
