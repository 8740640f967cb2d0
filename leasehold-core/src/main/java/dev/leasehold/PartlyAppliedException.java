package dev.leasehold;

import java.util.Collections;
import java.util.Map;

/** A {@link Table#putAll} has written every key but those that {@link #failures()} names. */
public final class PartlyAppliedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  @SuppressWarnings("serial") // The library's own map is serializable.
  private final Map<String, RuntimeException> failures;

  /** Creates one with at least one failure. */
  public PartlyAppliedException(int keys, Map<String, RuntimeException> failures) {
    super(
        "%d of %d keys were not written, or may not have been; the first is '%s'"
            .formatted(failures.size(), keys, failures.keySet().iterator().next()),
        failures.values().iterator().next(),
        false);
    this.failures = Collections.unmodifiableMap(failures);
  }

  /** Returns, for each of those keys, what a {@link Table#put} of it would have thrown. */
  public Map<String, RuntimeException> failures() {
    return failures;
  }
}
