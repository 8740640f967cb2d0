package dev.leasehold;

/**
 * The game's own logic said no, and nothing changed. Throw it from an update or a command; the
 * caller gets one with the same message, as does every retry under the same request id.
 */
public final class RefusedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Refuses, with a reason for the caller. */
  public RefusedException(String reason) {
    super(reason, null, false);
  }
}
