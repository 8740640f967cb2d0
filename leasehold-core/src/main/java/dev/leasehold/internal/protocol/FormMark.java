package dev.leasehold.internal.protocol;

/**
 * What a {@linkplain Fingerprints fingerprint} says of how it was made, in the bits that the
 * canonical sum leaves. With it, a caller can tell whether different sums prove different requests.
 *
 * <pre>
 * bit  32     set. With it, an earlier release sets none of bits 0-31
 * bit  63     the bytes may have accidents
 * bits 0-31   14 bits of the call and its keys, then 18 of the form; or with bit 63,
 *             8 of the call, 12 of the form and 12 of the arguments' Java state
 * </pre>
 *
 * <p>Owners take requests with the same bits 0-32 for equal. So bits 0-31 are stored under a mask
 * that is made from the canonical sum.
 */
public record FormMark(int bits, boolean hasState) {
  private static final long MARK = 1L << 32;
  private static final long HAS_STATE = 1L << 63;
  private static final int CALL_BITS = 14;
  private static final int SHORT_CALL_BITS = 8;
  private static final int STATE_SHIFT = 20;

  public static FormMark of(long call, long form) {
    return new FormMark(low(call, CALL_BITS) | (int) form << CALL_BITS, false);
  }

  public static FormMark of(long call, long form, long state) {
    int callAndForm = low(call, SHORT_CALL_BITS) | low(form << SHORT_CALL_BITS, STATE_SHIFT);
    return new FormMark(callAndForm | (int) state << STATE_SHIFT, true);
  }

  /** False for a fingerprint of release 0.8.0 or earlier. */
  public static boolean isIn(long fingerprint) {
    return (fingerprint & MARK) != 0 && (int) fingerprint != 0;
  }

  public static FormMark in(long fingerprint) {
    return new FormMark((int) fingerprint ^ mask(fingerprint), (fingerprint & HAS_STATE) != 0);
  }

  public long fingerprint(long canonicalCrc) {
    long sum = Fingerprints.ofCanonical(canonicalCrc);
    return sum | MARK | (hasState ? HAS_STATE : 0) | Integer.toUnsignedLong(bits ^ mask(sum));
  }

  public boolean hasSameCall(FormMark other) {
    return low(bits ^ other.bits, hasState || other.hasState ? SHORT_CALL_BITS : CALL_BITS) == 0;
  }

  /** Whether two requests of one call differ, given that their canonical sums do. */
  public boolean provesOther(FormMark other) {
    return hasState == other.hasState
        && (hasState
            ? low(bits ^ other.bits, STATE_SHIFT) == 0 && bits != other.bits
            : bits == other.bits);
  }

  /** The factor is odd, so different sums give different masks. */
  private static int mask(long fingerprint) {
    return (int) Fingerprints.canonical(fingerprint) * 0x9E3779B1;
  }

  private static int low(long number, int count) {
    return (int) number & ((1 << count) - 1);
  }
}
