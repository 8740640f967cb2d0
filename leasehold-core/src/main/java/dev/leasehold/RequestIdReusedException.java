package dev.leasehold;

/**
 * An <b>earlier request under this id's name has run</b>, with other arguments or another time.
 * This call did not run, and no retry of it will. Do not take it for "nothing happened": see {@link
 * #firstOutcome()}.
 */
public final class RequestIdReusedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  private final RequestOutcome firstOutcome;

  /** Creates one for the id. */
  public RequestIdReusedException(RequestId id, RequestOutcome firstOutcome) {
    super(
        "Request id "
            + id
            + " was used before at another time or with other arguments, and that request "
            + switch (firstOutcome) {
              case APPLIED -> "took effect";
              case REFUSED -> "was refused";
              case FAILED -> "failed";
              case NOT_SO_FAR, UNKNOWN -> "may have taken effect";
            },
        null,
        true);
    this.firstOutcome = firstOutcome;
  }

  /** Returns how the earlier request ended. */
  public RequestOutcome firstOutcome() {
    return firstOutcome;
  }
}
