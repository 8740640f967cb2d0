package dev.leasehold.spring;

import org.jspecify.annotations.Nullable;

/** The member cannot start, for a reason that the message gives in full. */
final class StartFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  StartFailure(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
