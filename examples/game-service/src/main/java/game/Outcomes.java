package game;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.UpdateFailedException;
import org.springframework.http.HttpStatus;
import org.springframework.http.ProblemDetail;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RestControllerAdvice;

/**
 * After a 4xx, this call has changed nothing. After a 5xx, the client repeats the request with its
 * id.
 */
@RestControllerAdvice
class Outcomes {
  @ExceptionHandler
  ProblemDetail badInput(IllegalArgumentException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.BAD_REQUEST, e.getMessage());
  }

  @ExceptionHandler
  ProblemDetail refused(RefusedException e) {
    ProblemDetail problem = ProblemDetail.forStatusAndDetail(HttpStatus.CONFLICT, e.getMessage());
    problem.setProperty("code", e.code());
    return problem;
  }

  @ExceptionHandler
  ProblemDetail failed(UpdateFailedException e) {
    return e.getCause() instanceof CodecException cause
        ? leftToAnotherBuild(cause)
        : ProblemDetail.forStatusAndDetail(HttpStatus.UNPROCESSABLE_CONTENT, e.getMessage());
  }

  /** In a deploy, an old build cannot write what a new one has stored. The id is still good. */
  @ExceptionHandler
  ProblemDetail leftToAnotherBuild(CodecException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, e.getMessage());
  }

  @ExceptionHandler
  ProblemDetail reused(RequestIdReusedException e) {
    ProblemDetail problem =
        ProblemDetail.forStatusAndDetail(HttpStatus.UNPROCESSABLE_CONTENT, e.getMessage());
    problem.setProperty("firstOutcome", e.firstOutcome());
    return problem;
  }

  /** The id's first request took effect. Only the client knows whether this is the same one. */
  @ExceptionHandler
  ProblemDetail unverified(UnverifiedRetryException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.GONE, e.getMessage());
  }

  @ExceptionHandler(AlreadyAppliedException.class)
  ResponseEntity<Void> alreadyApplied() {
    return ResponseEntity.noContent().build();
  }

  @ExceptionHandler
  ProblemDetail notApplied(NotAppliedException e) {
    return ProblemDetail.forStatusAndDetail(HttpStatus.SERVICE_UNAVAILABLE, e.getMessage());
  }

  @ExceptionHandler
  ProblemDetail unknown(OutcomeUnknownException e) {
    HttpStatus status = e.isTooOld() ? HttpStatus.GONE : HttpStatus.GATEWAY_TIMEOUT;
    return ProblemDetail.forStatusAndDetail(status, e.getMessage());
  }
}
