package dev.leasehold.store;

import dev.leasehold.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended.
 *
 * @param fingerprint a digest of its arguments, to notice an id that is used for two requests, and
 *     marks that only members read
 * @param result the encoded result if it was applied, and otherwise the reason in UTF-8
 */
public record Receipt(RequestId id, long fingerprint, Outcome outcome, byte @Nullable [] result) {
  /** The fingerprint of a receipt whose key was erased. No request has it. */
  public static final long ERASED = 1L << 40;

  /** Returns what {@link Commit.Write#erases} leaves of it: the id and the outcome, and no data. */
  public Receipt erased() {
    return new Receipt(id, ERASED, outcome, null);
  }

  /** The ways in which a request that ran can end. The ordinals are stored. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    FAILED
  }
}
