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
        PartlyAppliedException,
        CodecException {
  private static final long serialVersionUID = 1;

  LeaseholdException(String message, @Nullable Throwable cause, boolean stackTrace) {
    super(message, cause, true, stackTrace);
  }
}
