package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;
import org.jspecify.annotations.Nullable;

/** All attempts at one write, as one of its keys sees them. */
final class Write {
  /** The earliest attempt that may have taken effect, or any attempt if none may have. */
  Call sent;

  /** An attempt that was applied or refused. */
  @Nullable Call answer;

  /** Whether the write has a place in the key's order. */
  boolean placed;

  Write(Call attempt) {
    sent = attempt;
  }

  boolean isUnknown() {
    return answer == null && sent.outcome() != Outcome.NOT_APPLIED;
  }

  boolean isAcknowledged() {
    return answer != null && answer.outcome() == Outcome.APPLIED;
  }

  long tag() {
    return State.tag(sent.operation());
  }

  /** The attempt that says most about the outcome. */
  Call telling() {
    return answer != null ? answer : sent;
  }
}
