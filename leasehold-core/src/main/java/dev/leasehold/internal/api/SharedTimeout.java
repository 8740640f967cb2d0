package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import java.util.function.Supplier;

/** One timeout, from now on, for a call that takes several steps, of which only the last writes. */
final class SharedTimeout {
  private final Gate gate;
  private long deadlineNanos;

  SharedTimeout(Gate gate) {
    this.gate = gate;
    deadlineNanos = gate.clock.nanos() + gate.timeoutNanos;
  }

  /** Returns the gate for a step that begins now. */
  Gate gate() {
    if (gate.clock.nanos() >= deadlineNanos) {
      throw new NotAppliedException("The call timed out");
    }
    return gate.until(deadlineNanos);
  }

  /** Runs a reading of any number of pages, each of which has a timeout of its own. */
  <T> T apart(Supplier<T> reading) {
    long startNanos = gate.clock.nanos();
    T result = reading.get();
    deadlineNanos += gate.clock.nanos() - startNanos;
    return result;
  }
}
