package dev.leasehold;

import org.jspecify.annotations.Nullable;

/**
 * The write is at fault, and nothing changed: its function threw, or its value could not be decoded
 * or stored. A plain retry will not help.
 *
 * <p>If the cause is a {@link CodecException}, a request id that the caller made is not used up. A
 * retry under it runs once the value is repaired, or on a build that can keep the value.
 */
public final class UpdateFailedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one. If the function ran elsewhere, the cause only prints as what it threw. */
  public UpdateFailedException(String reason, @Nullable Throwable cause) {
    super(reason, cause, true);
  }
}
