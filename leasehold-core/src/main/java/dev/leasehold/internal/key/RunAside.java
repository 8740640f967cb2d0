package dev.leasehold.internal.key;

import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a job remembers of code that ran before the job could commit, so that it runs only once. */
final class RunAside {
  /** The states on which the last run began, and their names then. */
  private List<Draft> begunOn = List.of();

  private List<Long> begunAfter = List.of();

  private List<Value> inputs = List.of();
  private @Nullable Effect effect;

  void begin(List<Draft> states) {
    begunOn = states;
    begunAfter = names(states);
  }

  /**
   * Whether these are still the states on which it began. A write here renames its keys' states,
   * and one elsewhere replaces a draft, or makes this one's commit fail.
   */
  boolean beganOn(List<Draft> states) {
    return states.equals(begunOn) && names(states).equals(begunAfter);
  }

  private static List<Long> names(List<Draft> states) {
    return states.stream().map(draft -> draft.name).toList();
  }

  void end(List<Value> ranOn, Effect done) {
    inputs = ranOn;
    effect = done;
  }

  boolean hasEnded() {
    return effect != null;
  }

  /** Values compare by identity, and each write, loan and load makes a new one. */
  @Nullable Effect effectOn(List<Value> values) {
    return values.equals(inputs) ? effect : null;
  }
}
