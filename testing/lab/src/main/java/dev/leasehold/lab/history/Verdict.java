package dev.leasehold.lab.history;

import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What the checker found.
 *
 * @param storeEventsChecked the claims and commits whose epochs were checked, in all replicas
 * @param tenuresChecked how many times a member began to serve a key
 * @param violations how many there are, counting at most one in each key's own history
 * @param examples the first few of each kind
 * @param unidentifiedWrites writes that took effect unheard of, among so many of unknown outcome
 *     that only their number could be checked
 */
public record Verdict(
    long operationsChecked,
    long storeEventsChecked,
    long tenuresChecked,
    long violations,
    List<Violation> examples,
    long unidentifiedWrites) {
  private static final int MAX_EXAMPLES = 30;

  /** Adds the verdict on other keys. */
  public Verdict plus(Verdict other) {
    return new Verdict(
        operationsChecked + other.operationsChecked,
        storeEventsChecked + other.storeEventsChecked,
        tenuresChecked + other.tenuresChecked,
        violations + other.violations,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLES).toList(),
        unidentifiedWrites + other.unidentifiedWrites);
  }

  /** Returns the verdict in words, with an account of each example. */
  public String report() {
    var text = new StringBuilder();
    text.append(String.format(Locale.ROOT, "Checked %,d operations", operationsChecked));
    if (tenuresChecked > 0) {
      text.append(String.format(Locale.ROOT, ", %,d tenures of keys", tenuresChecked));
    }
    if (storeEventsChecked > 0) {
      text.append(String.format(Locale.ROOT, ", %,d epochs at the store", storeEventsChecked));
    }
    text.append(": ");
    text.append(violations == 0 ? "no" : String.format(Locale.ROOT, "%,d", violations));
    text.append(violations > 1 ? " violations." : " violation.");
    if (unidentifiedWrites > 0) {
      text.append(" Writes of unknown outcome checked only by count: " + unidentifiedWrites + ".");
    }
    examples.forEach(violation -> text.append("\n  ").append(violation));
    return text.toString();
  }
}
