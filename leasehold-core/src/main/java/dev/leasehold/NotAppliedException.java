package dev.leasehold;

/**
 * This call did not take effect and never will: it timed out before it ran, or met overload. Retry
 * it. It says nothing about an earlier call under the same request id.
 */
public final class NotAppliedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one with the reason. */
  public NotAppliedException(String reason) {
    super(reason, null, false);
  }
}
