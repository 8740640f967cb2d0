package dev.leasehold.store;

import dev.leasehold.RequestId;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * How a request ended.
 *
 * @param fingerprint a digest of its arguments, to notice an id that is used for two requests, and
 *     marks that only members read
 * @param result the encoded result if it was applied, and otherwise the reason in UTF-8
 * @param proof further digests, by which a retry is known after a deploy has changed its arguments'
 *     bytes; or 0
 * @param call what was asked, with the arguments if they are small, in a form that only members
 *     read; or null. If a store drops it, another request under the id may pass for a retry.
 */
public record Receipt(
    RequestId id,
    long fingerprint,
    Outcome outcome,
    byte @Nullable [] result,
    long proof,
    byte @Nullable [] call) {
  /** The fingerprint of a receipt whose key was erased. No request has it. */
  public static final long ERASED = 1L << 40;

  private static final byte[] MISMATCH = HexFormat.of().parseHex("00c4f1e09b7d52a6e3");

  /** A receipt that needs no proof. */
  public Receipt(RequestId id, long fingerprint, Outcome outcome, byte @Nullable [] result) {
    this(id, fingerprint, outcome, result, 0);
  }

  /** A receipt that does not say what was asked. */
  public Receipt(
      RequestId id, long fingerprint, Outcome outcome, byte @Nullable [] result, long proof) {
    this(id, fingerprint, outcome, result, proof, null);
  }

  /** Returns this receipt with another call. */
  public Receipt withCall(byte @Nullable [] other) {
    return new Receipt(id, fingerprint, outcome, result, proof, other);
  }

  /** Returns the size of its result and its call. */
  public int dataBytes() {
    return (result == null ? 0 : result.length) + (call == null ? 0 : call.length);
  }

  /** Returns this receipt with another proof. */
  public Receipt withProof(long other) {
    return other == proof ? this : new Receipt(id, fingerprint, outcome, result, other, call);
  }

  /** Returns the result of a compare-and-set that has found another value. */
  public static byte[] mismatch() {
    return MISMATCH.clone();
  }

  /** Returns the outcome, with a {@link #mismatch} as a refusal, since it changed nothing. */
  public Outcome effect() {
    return outcome == Outcome.APPLIED && Arrays.equals(result, MISMATCH)
        ? Outcome.REFUSED
        : outcome;
  }

  /** Returns what {@link Commit.Write#erases} leaves of it: the id and the effect, and no data. */
  public Receipt erased() {
    return new Receipt(id, ERASED, effect(), null);
  }

  /** The ways in which a request that ran can end. The ordinals are stored. */
  public enum Outcome {
    APPLIED,
    REFUSED,
    FAILED
  }
}
