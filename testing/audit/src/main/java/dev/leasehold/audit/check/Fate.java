package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What became of a request, from all the tries at it.
 *
 * @param answer the first answer, if any try got one
 * @param startMicros when the first try began that may have run; {@link #NEVER} if none may have
 * @param appliedByMicros when a try was first told that it had applied, without its result; or
 *     {@link #NEVER}
 * @param retried whether it is a write that was tried more than once
 */
record Fate(
    Request request,
    @Nullable Call answer,
    long startMicros,
    long appliedByMicros,
    boolean retried) {
  static final long NEVER = Long.MAX_VALUE;

  /** Returns the fate of a call that was tried once, and answered. */
  static Fate of(Call answer) {
    return new Fate(answer.request(), answer, answer.startMicros(), NEVER, false);
  }

  /** Sums up the lines of a write, which are in the order of each process's record. */
  static Fate of(List<Call> lines, Verdict verdict) {
    Call first = null;
    long start = NEVER;
    long appliedBy = NEVER;
    List<Call> unanswered = new ArrayList<>();
    for (Call call : lines) {
      if (call.outcome() == Outcome.SENT) {
        unanswered.add(call);
        continue;
      }
      unanswered.stream()
          .filter(sent -> sent.process() == call.process())
          .filter(sent -> sent.startMicros() <= call.startMicros())
          .max(Comparator.comparingLong(Call::startMicros))
          .ifPresent(unanswered::remove);
      if (call.outcome() != Outcome.NOT_APPLIED) {
        start = Math.min(start, call.startMicros());
      }
      if (call.outcome() == Outcome.ALREADY_APPLIED) {
        appliedBy = Math.min(appliedBy, call.endMicros());
      }
      if (call.outcome().isAnswer()) {
        if (first != null && !sameAnswer(first, call)) {
          verdict.violation(Rule.ANSWER_CHANGED, lines.toArray());
        }
        first = first == null || call.endMicros() < first.endMicros() ? call : first;
      }
    }
    for (Call sent : unanswered) {
      start = Math.min(start, sent.startMicros());
    }
    if (appliedBy != NEVER && first != null && first.outcome() != Outcome.OK) {
      verdict.violation(Rule.ANSWER_CHANGED, lines.toArray());
    }
    long tries = lines.stream().filter(call -> call.outcome() == Outcome.SENT).count();
    return new Fate(lines.get(0).request(), first, start, appliedBy, tries > 1);
  }

  private static boolean sameAnswer(Call one, Call other) {
    return one.outcome() == other.outcome()
        && (one.outcome() == Outcome.FAILED || one.shown().equals(other.shown()));
  }

  long endMicros() {
    return Math.min(appliedByMicros, answer == null ? NEVER : answer.endMicros());
  }

  boolean is(Outcome outcome) {
    return answer != null && answer.outcome() == outcome;
  }

  /** Whether it is a write that took effect, or might have. */
  boolean mayHaveApplied() {
    return request.kind().isWrite()
        && !request.kind().isFaulty()
        && (answer == null ? startMicros != NEVER : is(Outcome.OK));
  }

  @Override
  public String toString() {
    return answer == null
        ? request + ", never answered, may have run from " + startMicros
        : answer + ", first tried at " + startMicros;
  }
}
