package dev.leasehold.internal.protocol;

import dev.leasehold.store.Receipt;

/**
 * The 64 bits by which a retry is told from another request under the same id. They are stored.
 *
 * <pre>
 * bits 0-32   the CRC-32C of the arguments as they were encoded, plus 1; 0 matches any request
 * bit  33     the receipt holds a digest in place of its result
 * bits 34-61  the low bits of the CRC-32C of the arguments' canonical form
 * bit  62     the canonical form differs from the encoded one; if not, bits 34-61 are 0
 * </pre>
 */
public final class Fingerprints {
  /** Of a request that has none, since only the library can repeat it. */
  public static final long NONE = 0;

  private static final long ENCODED = (1L << 33) - 1;
  private static final long DIGEST = 1L << 33;
  private static final int CANONICAL_SHIFT = 34;
  private static final long CANONICAL = (1L << 28) - 1;
  private static final long REORDERED = 1L << 62;

  private Fingerprints() {}

  /** Makes one from the checksums of a request's encoded and canonical arguments. */
  public static long of(long encodedCrc, long canonicalCrc) {
    long reordered = REORDERED | (canonicalCrc & CANONICAL) << CANONICAL_SHIFT;
    return (encodedCrc + 1) | (canonicalCrc == encodedCrc ? 0 : reordered);
  }

  /** Whether two requests have equal arguments, as far as can be told. */
  public static boolean match(long first, long second) {
    if (encoded(first) == NONE || encoded(second) == NONE || encoded(first) == encoded(second)) {
      return true;
    }
    return ((first | second) & REORDERED) != 0 && canonical(first) == canonical(second);
  }

  private static long encoded(long fingerprint) {
    return fingerprint & ENCODED;
  }

  public static long markDigest(long fingerprint) {
    return fingerprint | DIGEST;
  }

  /** Whether a receipt no longer holds what its request returned. */
  public static boolean lacksResult(Receipt receipt) {
    return receipt.fingerprint() == Receipt.ERASED || (receipt.fingerprint() & DIGEST) != 0;
  }

  private static long canonical(long fingerprint) {
    return CANONICAL
        & ((fingerprint & REORDERED) != 0
            ? fingerprint >>> CANONICAL_SHIFT
            : encoded(fingerprint) - 1);
  }
}
