package dev.leasehold.sim.game;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.sim.world.Mishaps;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * How one call ended.
 *
 * @param text the result or the reason
 * @param retryId the id to retry under, if the outcome is unknown
 */
public record Answer(Outcome outcome, String text, @Nullable RequestId retryId) {
  /** The text of an answer that tells how a request ended, but not what it saw or returned. */
  private static final String UNTOLD = "(untold)";

  /** The ways in which the API lets a call end. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    FAILED,
    NOT_APPLIED,
    UNKNOWN
  }

  /** Reads the end of a future. It rejects an exception that no call may end in. */
  public static Answer of(@Nullable String result, @Nullable Throwable failure) {
    if (failure == null) {
      return new Answer(Outcome.APPLIED, String.valueOf(result), null);
    }
    Throwable cause =
        failure instanceof CompletionException && failure.getCause() != null
            ? failure.getCause()
            : failure;
    String reason = String.valueOf(cause.getMessage());
    if ((cause instanceof AlreadyAppliedException && cause.getCause() == null)
        || (cause instanceof UnverifiedRetryException && reason.contains("erased"))) {
      return new Answer(Outcome.APPLIED, UNTOLD, null);
    } else if (cause instanceof OutcomeUnknownException unknown) {
      return new Answer(Outcome.UNKNOWN, reason, unknown.requestId());
    } else if (cause instanceof RefusedException) {
      return new Answer(Outcome.REFUSED, orUntold(reason), null);
    } else if (cause instanceof UpdateFailedException) {
      // The reason starts with whichever of its keys the call was sent to.
      return new Answer(
          Outcome.FAILED, orUntold(reason.substring(reason.indexOf(':') + 1).strip()), null);
    } else if (cause instanceof NotAppliedException) {
      return new Answer(Outcome.NOT_APPLIED, reason, null);
    }
    throw new IllegalStateException("An exception that the API does not name: " + cause, cause);
  }

  /** Returns what a question about a request has shown, if it showed that it has run. */
  public static Optional<Answer> told(Request request, RequestOutcome outcome) {
    boolean compares =
        request.kind() == Request.Kind.COMPARE_AND_SET
            || request.kind() == Request.Kind.PUT_IF_ABSENT;
    if (compares && (outcome == RequestOutcome.APPLIED || outcome == RequestOutcome.REFUSED)) {
      return Optional.of(of(String.valueOf(outcome == RequestOutcome.APPLIED), null));
    }
    return switch (outcome) {
      case APPLIED, REFUSED, FAILED ->
          Optional.of(new Answer(Outcome.valueOf(outcome.name()), UNTOLD, null));
      case NOT_SO_FAR, UNKNOWN -> Optional.empty();
    };
  }

  private static String orUntold(String reason) {
    boolean cutShort = reason.contains("<") && !reason.contains(">");
    return cutShort || reason.contains("was erased") || reason.contains(Mishaps.MESSAGE)
        ? UNTOLD
        : reason;
  }

  /** Whether it says only how the request ended. */
  public boolean untold() {
    return text.equals(UNTOLD);
  }

  /** Whether the request has run, so that every retry must end the same way. */
  public boolean settled() {
    return outcome != Outcome.NOT_APPLIED && outcome != Outcome.UNKNOWN;
  }

  @Override
  public String toString() {
    return outcome + " " + text;
  }
}
