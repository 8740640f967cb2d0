package dev.leasehold;

import org.jspecify.annotations.Nullable;

/** A value could not be encoded or decoded. What is stored is unchanged. */
public final class CodecException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one with the reason. */
  public CodecException(String reason, @Nullable Throwable cause) {
    super(reason, cause, true);
  }
}
