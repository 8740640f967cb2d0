package dev.leasehold;

import org.jspecify.annotations.Nullable;

/** The base of the exceptions that a call can end in. */
public abstract sealed class LeaseholdException extends RuntimeException
    permits RefusedException,
        NotAppliedException,
        OutcomeUnknownException,
        UpdateFailedException,
        AlreadyAppliedException,
        RequestIdReusedException,
        UnverifiedRetryException,
        PartlyAppliedException,
        CodecException {
  private static final long serialVersionUID = 1;

  /** False during {@code Throwable}'s constructor, which asks every exception for its trace. */
  private final boolean constructed;

  LeaseholdException(String message, @Nullable Throwable cause, boolean stackTrace) {
    super(message, cause);
    constructed = true;
    if (stackTrace) {
      super.fillInStackTrace();
    }
  }

  static Retry required(@Nullable Retry retry) {
    if (retry == null) {
      throw new IllegalStateException(
          "Only the process that made a call can retry it from its exception. Repeat the call with"
              + " the request id");
    }
    return retry;
  }

  /**
   * Takes the calling thread's frames. A blocking call's exception has its caller's. Most
   * exceptions of asynchronous calls have none, since they would show only the library.
   */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return constructed ? super.fillInStackTrace() : this;
  }
}
