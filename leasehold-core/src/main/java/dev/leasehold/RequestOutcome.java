package dev.leasehold;

/** What became of a request id; see {@link Leasehold#outcomeOf}. */
public enum RequestOutcome {
  /** It took effect, once, and a retry changes nothing more. */
  APPLIED,

  /**
   * Its function threw {@link RefusedException}, or it was a {@code compareAndSet} or {@code
   * putIfAbsent} that returned false. It changed nothing, and no retry will.
   */
  REFUSED,

  /**
   * It ended in {@link UpdateFailedException}. It changed nothing, and no retry will. A failure of
   * the codec leaves no receipt, and so is not reported as this.
   */
  FAILED,

  /**
   * It has not run so far. A call that is still under way may yet run it, so retry under the same
   * id, never under a new one.
   */
  NOT_SO_FAR,

  /**
   * It may have taken effect. The id is older than the receipts that are kept, or is one of the
   * library's that comes from a record of another key.
   */
  UNKNOWN
}
