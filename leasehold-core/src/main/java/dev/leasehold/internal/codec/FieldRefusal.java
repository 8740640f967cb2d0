package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import org.jspecify.annotations.Nullable;

/**
 * Tells the engine what might let a write go on that has declined to lose a field. It is suppressed
 * by the {@link CodecException}, which is a final class.
 */
public final class FieldRefusal extends Exception {
  private static final long serialVersionUID = 1;

  /** Which of the write's keys has the field. */
  public final int cell;

  /** Whether a build that knows the field would do right by it, if it ran the same procedure. */
  public final boolean suitsNewerBuild;

  /** Whether the write may be tried again under its id, and so leaves no receipt. */
  public final boolean tentative;

  /** {@code fields} is as in {@link UnknownFields#example}. */
  public FieldRefusal(String fields, int cell, boolean suitsNewerBuild, boolean tentative) {
    super(fields, null, false, false);
    this.cell = cell;
    this.suitsNewerBuild = suitsNewerBuild;
    this.tentative = tentative;
  }

  /** Returns the refusal that a write's code has thrown, or null if it threw anything else. */
  public static @Nullable FieldRefusal in(@Nullable Throwable thrown) {
    return thrown instanceof CodecException
            && thrown.getSuppressed().length > 0
            && thrown.getSuppressed()[0] instanceof FieldRefusal refusal
        ? refusal
        : null;
  }

  public static boolean isTentative(@Nullable Throwable thrown) {
    FieldRefusal refusal = in(thrown);
    return refusal != null && refusal.tentative;
  }

  public String fields() {
    return String.valueOf(getMessage());
  }
}
