package dev.leasehold.internal.api;

import dev.leasehold.internal.codec.Digest;
import java.util.OptionalLong;

/**
 * The proof in the receipt of arguments for which no one digest tells both "the same" and
 * "another". The short parts count only if they differ, so a collision there proves nothing.
 *
 * @param call of the procedure and its keys. Bits 48-63
 * @param given of the fields that only the caller decides, or 0 if they cannot be read. Bits 32-47
 * @param whole of the call and of all that may be stored. Bits 0-31
 */
record TwoSidedProof(char call, char given, int whole) {
  static TwoSidedProof of(int callDigest, ArgumentState state) {
    OptionalLong given = state.givenDigest();
    return new TwoSidedProof(
        (char) callDigest,
        (char) given.orElse(0),
        (int) Digest.mix(callDigest, state.wholeDigest()));
  }

  static TwoSidedProof in(long proof) {
    return new TwoSidedProof((char) (proof >>> 48), (char) (proof >>> 32), (int) proof);
  }

  long bits() {
    return (long) call << 48 | (long) given << 32 | Integer.toUnsignedLong(whole);
  }

  boolean wasGivenOtherThan(TwoSidedProof other) {
    return given != 0 && other.given != 0 && given != other.given;
  }
}
