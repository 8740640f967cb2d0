package dev.leasehold;

/**
 * The write may have taken effect, or may yet. Repeat the call with {@link #requestId()}, through
 * any process: it then takes effect once, and returns the first result.
 */
public final class OutcomeUnknownException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  private final String requestId;

  /** Creates one for the request. */
  public OutcomeUnknownException(String reason, RequestId requestId) {
    super(reason + "; request id " + requestId, null, false);
    this.requestId = requestId.toString();
  }

  /** Returns the id under which a retry is safe. */
  public RequestId requestId() {
    return RequestId.parse(requestId);
  }
}
