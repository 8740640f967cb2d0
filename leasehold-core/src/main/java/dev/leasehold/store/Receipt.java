package dev.leasehold.store;

import dev.leasehold.RequestId;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended.
 *
 * @param fingerprint a digest of its arguments, to notice an id that is used for two requests
 * @param result the encoded result if it was applied, and otherwise the reason in UTF-8
 */
public record Receipt(RequestId id, long fingerprint, Outcome outcome, byte @Nullable [] result) {
  /** The ways in which a request that ran can end. The ordinals are stored. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    FAILED
  }
}
