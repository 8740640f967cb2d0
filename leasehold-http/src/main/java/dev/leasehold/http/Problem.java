package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.log.Logs;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** A request's failure, which the client gets as {@code application/problem+json}. */
final class Problem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final Logger LOG = Logs.of(Problem.class);

  /** A detail may quote what the client has sent. */
  private static final int MOST_DETAIL_CHARS = 2000;

  private final Fault fault;
  private final transient Map<String, @Nullable Object> fields = Json.object();
  private @Nullable String allowed;

  Problem(Fault fault, String detail) {
    super(detail, null, false, false);
    this.fault = fault;
  }

  Problem with(String name, String value) {
    fields.put(name, value);
    return this;
  }

  Problem allowing(String methods) {
    allowed = methods;
    return this;
  }

  static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }

  /** Whether a codec has kept the call from changing anything. */
  static boolean isOfCodec(Throwable thrown) {
    Throwable failure = causeOf(thrown);
    return failure instanceof CodecException
        || (failure instanceof UpdateFailedException
            && failure.getCause() instanceof CodecException);
  }

  /**
   * Translates a failure.
   *
   * @param mayRead whether the client may read all of the call's keys. The message of a codec or of
   *     a procedure's exception may quote their values
   */
  static Problem of(Throwable thrown, boolean mayRead) {
    Throwable failure = causeOf(thrown);
    String message = String.valueOf(failure.getMessage());
    String guarded = mayRead ? message : "Only a token that may read the keys is told why";
    if (failure instanceof Problem problem) {
      return problem;
    } else if (failure instanceof RefusedException refusal) {
      return Fault.REFUSED.because(message).with("code", refusal.code());
    } else if (failure instanceof NotAppliedException) {
      return Fault.UNAVAILABLE.because(message);
    } else if (failure instanceof OutcomeUnknownException unknown) {
      return unknown.isTooOld()
          ? Fault.TOO_OLD.because(
              "This try has not run, and nothing tells whether an earlier one did. If it is the first, the client's clock is behind")
          : Fault.OUTCOME_UNKNOWN.because("Repeat it with the same Idempotency-Key");
    } else if (isOfCodec(failure)) {
      return Fault.INCOMPATIBLE.because(guarded);
    } else if (failure instanceof UpdateFailedException) {
      return Fault.FAILED.because(guarded);
    } else if (failure instanceof RequestIdReusedException reused) {
      return Fault.IDEMPOTENCY_KEY_REUSED
          .because("The first request under this name had another body, condition or time")
          .with("firstOutcome", Fault.word(reused.firstOutcome()));
    } else if (failure instanceof UnverifiedRetryException) {
      return Fault.UNVERIFIED_RETRY
          .because(
              "This try did nothing more, and cannot be compared with it. Unless the key was used twice, the request is done")
          .with("firstOutcome", "applied");
    }
    LOG.error("An HTTP request has failed", failure);
    return Fault.INTERNAL.because("The member's log has the cause");
  }

  byte[] json() {
    String detail = String.valueOf(getMessage());
    Map<String, @Nullable Object> body =
        Json.object(
            "type", fault.type(),
            "title", fault.title,
            "status", fault.status,
            "detail",
                detail.substring(
                    0,
                    fault == Fault.REFUSED
                        ? detail.length()
                        : Math.min(detail.length(), MOST_DETAIL_CHARS)),
            "outcome", Fault.word(fault.outcome),
            "retry", fault.isWorthARetry());
    body.putAll(fields);
    return Json.write(body);
  }

  Answer answer() {
    Answer answer = new Answer(fault.status, Answer.PROBLEM, json());
    if (fault.isWorthARetry()) {
      answer.with("retry-after", "1");
    } else if (fault == Fault.UNAUTHORIZED) {
      answer.with("www-authenticate", "Bearer");
    } else if (allowed != null) {
      answer.with("allow", allowed);
    }
    return answer;
  }
}
