package dev.leasehold.audit.record;

/** What a caller knew about one call. */
public enum Outcome {
  /** Recorded before a write is made, since its process may not live to record the answer. */
  SENT,
  OK,
  /** The function refused, or a conditional write returned false. */
  REFUSED,
  FAILED,
  NOT_APPLIED,
  UNKNOWN,
  /** It took effect, but its result is no longer kept. */
  ALREADY_APPLIED,
  /** Another request has run under its id. */
  ID_REUSED,
  /** An exception that the documentation does not allow. */
  BROKEN;

  /** Whether it settles the request, so that every retry must end the same way. */
  public boolean isAnswer() {
    return this == OK || this == REFUSED || this == FAILED;
  }
}
