package dev.leasehold;

/**
 * The write may have taken effect, or may yet. Repeat the call with {@link #requestId()}, through
 * any process and within the cluster's retention of receipts: it then takes effect once, and
 * returns the first result, or throws {@link AlreadyAppliedException} if that was not kept. Stop
 * once {@link #isTooOld()}.
 */
public final class OutcomeUnknownException extends LeaseholdException {
  private static final long serialVersionUID = 2;

  // The id's parts. Its text is made only if it is asked for, since overload makes many of these.
  private final String name;
  private final long member;
  private final long sequence;
  private final long issuedAtMillis;
  private final boolean tooOld;

  /** Creates one for a request that is worth a retry. */
  public OutcomeUnknownException(String reason, RequestId requestId) {
    this(reason, requestId, false);
  }

  /** Creates one for the request. */
  public OutcomeUnknownException(String reason, RequestId requestId, boolean tooOld) {
    super(reason, null, false);
    this.tooOld = tooOld;
    name = requestId.name();
    member = requestId.member();
    sequence = requestId.sequence();
    issuedAtMillis = requestId.issuedAtMillis();
  }

  @Override
  public String getMessage() {
    return super.getMessage() + "; request id " + requestId();
  }

  /**
   * Whether the request is older than the cluster's receipts. No retry will then run it, or tell
   * whether an earlier try did. Only the game's own data can.
   */
  public boolean isTooOld() {
    return tooOld;
  }

  /** Returns the id under which a retry is safe. */
  public RequestId requestId() {
    return new RequestId(name, member, sequence, issuedAtMillis);
  }
}
