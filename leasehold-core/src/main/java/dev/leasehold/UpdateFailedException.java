package dev.leasehold;

import org.jspecify.annotations.Nullable;

/**
 * The write is at fault, and nothing changed: its function threw, or its value could not be decoded
 * or stored. A plain retry will not help.
 */
public final class UpdateFailedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one. The cause is known only if the function ran in this process. */
  public UpdateFailedException(String reason, @Nullable Throwable cause) {
    super(reason, cause, true);
  }
}
