package dev.leasehold;

import dev.leasehold.internal.wire.Text;

/**
 * The game's own logic said no, and nothing changed. Throw it from an update or a command; the
 * caller gets one with the same message and code, as does every retry under the same request id.
 */
public final class RefusedException extends LeaseholdException {
  private static final long serialVersionUID = 2;

  private final String code;

  /** Refuses, with a reason for the caller. */
  public RefusedException(String reason) {
    super(reason, null, false);
    code = "";
  }

  /**
   * Refuses, with a code for the game's client, such as {@code "NOT_ENOUGH_GOLD"}, and a reason.
   *
   * @throws IllegalArgumentException unless the code has 1 to {@link Limits#MAX_NAME_BYTES} bytes
   */
  public RefusedException(String code, String reason) {
    super(reason, null, false);
    this.code = Text.check("A refusal's code", code, Limits.MAX_NAME_BYTES);
  }

  /** Returns the code. It is empty if there was none, or if the key has been erased since. */
  public String code() {
    return code;
  }
}
