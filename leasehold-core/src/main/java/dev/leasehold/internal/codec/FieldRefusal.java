package dev.leasehold.internal.codec;

import dev.leasehold.CodecException;
import org.jspecify.annotations.Nullable;

/**
 * Tells the engine what might let a write go on that has declined to lose or to set a field. It is
 * suppressed by the {@link CodecException}, which is a final class.
 */
public final class FieldRefusal extends Exception {
  private static final long serialVersionUID = 1;

  /** What might help, besides a newer entry that shows the field to be unset. */
  public enum Remedy {
    NONE,
    /** A build that knows the field would do right by it, if it ran the same procedure. */
    NEWER_BUILD,
    /** The field is held, and all members may have it by now. */
    CENSUS,
    /** The entry that says which version is stored has been asked for. */
    PATIENCE
  }

  /** Which of the write's keys has the field. */
  public final int cell;

  public final Remedy remedy;

  /** The table whose entry holds the field, if the remedy is a census. */
  public final @Nullable String heldBy;

  /** Whether the write may be tried again under its id, and so leaves no receipt. */
  public final boolean tentative;

  /** {@code fields} is as in {@link UnknownFields#example}, or the path of a held field. */
  public FieldRefusal(
      String fields, int cell, Remedy remedy, @Nullable String heldBy, boolean tentative) {
    super(fields, null, false, false);
    this.cell = cell;
    this.remedy = remedy;
    this.heldBy = heldBy;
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
