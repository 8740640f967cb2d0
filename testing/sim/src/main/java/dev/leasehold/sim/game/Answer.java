package dev.leasehold.sim.game;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.UpdateFailedException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * How one call ended.
 *
 * @param text the result or the reason
 * @param retryId the id to retry under, if the outcome is unknown
 */
public record Answer(Outcome outcome, String text, @Nullable RequestId retryId) {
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
    if (cause instanceof OutcomeUnknownException unknown) {
      return new Answer(Outcome.UNKNOWN, reason, unknown.requestId());
    } else if (cause instanceof RefusedException) {
      return new Answer(Outcome.REFUSED, reason, null);
    } else if (cause instanceof UpdateFailedException) {
      // The reason starts with whichever of its keys the call was sent to.
      return new Answer(Outcome.FAILED, reason.substring(reason.indexOf(':') + 1).strip(), null);
    } else if (cause instanceof NotAppliedException) {
      return new Answer(Outcome.NOT_APPLIED, reason, null);
    }
    throw new IllegalStateException("An exception that the API does not name: " + cause, cause);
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
