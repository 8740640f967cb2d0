package dev.leasehold.internal.protocol;

/**
 * What a {@linkplain Fingerprints fingerprint} says of how it was made, in the bits that the
 * canonical sum leaves. With it, a caller can tell whether different sums prove different requests.
 *
 * <pre>
 * bits 0-31   a digest of the call's name and its arguments' form
 * bits 32, 63 its {@link Kind}. With bit 32, a release before 0.9.0 sets none of bits 0-31
 * </pre>
 *
 * <p>Owners take requests with the same bits 0-32 for equal. So bits 0-31 are stored under a mask
 * that is made from the canonical sum.
 */
public record FormMark(int digest, Kind kind) {
  private static final long LOW = 1L << 32;
  private static final long HIGH = 1L << 63;

  /** What else it takes to compare two requests. */
  public enum Kind {
    /** Nothing, since no deploy changes the form. */
    FIXED(LOW | HIGH),
    /** The receipt's proof, if the sums differ. */
    CHANGEABLE(LOW),
    /**
     * The receipt's proof, also if the sums match. It has one digest to show a retry and another to
     * show a reuse. Release 0.9.0 sees no mark here, and so does not read the proof.
     */
    TWO_SIDED(HIGH);

    private final long bits;

    Kind(long bits) {
      this.bits = bits;
    }

    public boolean isOf(long fingerprint) {
      return (fingerprint & (LOW | HIGH)) == bits;
    }
  }

  /** False for a fingerprint of release 0.8.0 or earlier. */
  public static boolean isIn(long fingerprint) {
    return (fingerprint & (LOW | HIGH)) != 0 && (int) fingerprint != 0;
  }

  public static FormMark in(long fingerprint) {
    Kind kind =
        Kind.FIXED.isOf(fingerprint)
            ? Kind.FIXED
            : Kind.TWO_SIDED.isOf(fingerprint) ? Kind.TWO_SIDED : Kind.CHANGEABLE;
    return new FormMark((int) fingerprint ^ mask(fingerprint), kind);
  }

  public long fingerprint(long canonicalCrc) {
    long sum = Fingerprints.ofCanonical(canonicalCrc);
    return sum | kind.bits | Integer.toUnsignedLong(digest ^ mask(sum));
  }

  /** The factor is odd, so different sums give different masks. */
  private static int mask(long fingerprint) {
    return (int) Fingerprints.canonical(fingerprint) * 0x9E3779B1;
  }
}
