package dev.leasehold;

/** The call did not take effect and never will: it timed out early, or met overload. Retry it. */
public final class NotAppliedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one with the reason. */
  public NotAppliedException(String reason) {
    super(reason, null, false);
  }
}
