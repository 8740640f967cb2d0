package dev.leasehold.internal.protocol;

/**
 * What a {@linkplain Fingerprints fingerprint} says of how it was made, in the bits that the
 * canonical sum leaves. With it, a caller can tell whether different sums prove different requests.
 *
 * <pre>
 * bits 0-31   a digest of the call's name and its arguments' form
 * bit  32     set. With it, an earlier release sets none of bits 0-31
 * bit  63     the form is one that no deploy changes
 * </pre>
 *
 * <p>Owners take requests with the same bits 0-32 for equal. So bits 0-31 are stored under a mask
 * that is made from the canonical sum.
 */
public record FormMark(int digest, boolean isFixed) {
  private static final long MARK = 1L << 32;
  private static final long FIXED = 1L << 63;

  /** False for a fingerprint of release 0.8.0 or earlier. */
  public static boolean isIn(long fingerprint) {
    return (fingerprint & MARK) != 0 && (int) fingerprint != 0;
  }

  public static FormMark in(long fingerprint) {
    return new FormMark((int) fingerprint ^ mask(fingerprint), (fingerprint & FIXED) != 0);
  }

  public long fingerprint(long canonicalCrc) {
    long sum = Fingerprints.ofCanonical(canonicalCrc);
    return sum | MARK | (isFixed ? FIXED : 0) | Integer.toUnsignedLong(digest ^ mask(sum));
  }

  /** The factor is odd, so different sums give different masks. */
  private static int mask(long fingerprint) {
    return (int) Fingerprints.canonical(fingerprint) * 0x9E3779B1;
  }
}
