package dev.leasehold.http;

import java.util.Locale;

/**
 * Each way in which a request can fail. Clients rely on the names, the statuses and the outcomes.
 */
enum Fault {
  BAD_REQUEST(400, Outcome.NOT_RUN, "The request is malformed"),
  BAD_VALUE(400, Outcome.NOT_RUN, "The value or argument does not fit its class"),
  BAD_IDEMPOTENCY_KEY(400, Outcome.NOT_RUN, "The Idempotency-Key is missing or malformed"),
  CLOCK_AHEAD(400, Outcome.NOT_RUN, "The Idempotency-Key is dated too far ahead"),
  UNAUTHORIZED(401, Outcome.NOT_RUN, "The request has no valid token"),
  FORBIDDEN(403, Outcome.NOT_RUN, "The token lacks a right"),
  ABSENT(404, Outcome.NOT_RUN, "The key has no value"),
  NO_ROUTE(404, Outcome.NOT_RUN, "There is no such path"),
  WRONG_METHOD(405, Outcome.NOT_RUN, "The path does not take this method"),
  TOO_SLOW(408, Outcome.NOT_RUN, "The request did not arrive in time"),
  REFUSED(409, Outcome.REFUSED, "The procedure refused"),
  WOULD_DROP_FIELDS(409, Outcome.REFUSED, "The body leaves out fields that the key has set"),
  WRONG_VERSION(409, Outcome.NOT_RUN, "The request is not of this member's version of the class"),
  UNVERIFIED_RETRY(409, Outcome.UNKNOWN, "A request under the Idempotency-Key has taken effect"),
  NO_HISTORY(409, Outcome.NOT_RUN, "The table keeps no history"),
  NO_INDEX(409, Outcome.NOT_RUN, "The table has no such index"),
  TOO_OLD(410, Outcome.UNKNOWN, "The Idempotency-Key is older than the cluster remembers"),
  PRECONDITION_FAILED(412, Outcome.REFUSED, "The key does not meet the condition"),
  TOO_LARGE(413, Outcome.NOT_RUN, "The request or its answer is too large"),
  FAILED(422, Outcome.REFUSED, "The procedure failed"),
  WRONG_TYPE(422, Outcome.NOT_RUN, "The procedure is for another class than the table's"),
  IDEMPOTENCY_KEY_REUSED(422, Outcome.NOT_RUN, "Another request has run under the Idempotency-Key"),
  BUSY(429, Outcome.NOT_RUN, "This member serves too many such requests"),
  HEAD_TOO_LARGE(431, Outcome.NOT_RUN, "The path or the headers are too long"),
  INTERNAL(500, Outcome.UNKNOWN, "This member has failed"),
  NOT_SERVED(501, Outcome.NOT_RUN, "This member lacks the table or the procedure"),
  UNAVAILABLE(503, Outcome.NOT_RUN, "The cluster is overloaded, or did not answer in time"),
  INCOMPATIBLE(503, Outcome.NOT_RUN, "This member's build cannot read or write the value now"),
  OUTCOME_UNKNOWN(504, Outcome.UNKNOWN, "The write may have been applied");

  enum Outcome {
    /** This try changed nothing. That says nothing of an earlier one. */
    NOT_RUN,
    /** The request changed nothing, and no try of it will. */
    REFUSED,
    UNKNOWN
  }

  final int status;
  final Outcome outcome;
  final String title;

  Fault(int status, Outcome outcome, String title) {
    this.status = status;
    this.outcome = outcome;
    this.title = title;
  }

  /** A repeat is always safe. This says whether it can end otherwise. */
  boolean isWorthARetry() {
    return status >= 500 || this == TOO_SLOW || this == BUSY;
  }

  String type() {
    return "leasehold:" + word(this);
  }

  Problem because(String detail) {
    return new Problem(this, detail);
  }

  /** Returns a constant's name as clients see it, such as {@code not-run}. */
  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
