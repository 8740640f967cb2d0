package dev.leasehold;

/**
 * The <b>first request under this id took effect</b>, and nothing can tell whether this call is a
 * retry of it or another request. This call did not run, and no retry of it will.
 *
 * <p>The key has been {@linkplain Table#erase erased} since, or the two calls differ only where a
 * retry could differ too: in the time to live, or in a field that a deploy has added or changed. If
 * your program never gives one id to two requests, this one is done. Otherwise read the key.
 */
public final class UnverifiedRetryException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one for the id, with the reason why the two calls cannot be compared. */
  public UnverifiedRetryException(RequestId id, String reason) {
    super(
        "The first request under the id "
            + id
            + " took effect. This call did not run, and may or may not be the same request. "
            + reason,
        null,
        true);
  }
}
