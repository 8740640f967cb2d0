package dev.leasehold.internal.protocol;

import dev.leasehold.store.Receipt;

/**
 * The 64 bits by which a retry is told from another request under the same id. They are stored.
 *
 * <p>They hold the checksums of two forms of the arguments, and two requests match if they share
 * one. The canonical form has its sets and maps sorted. The other is the lasting form, which an
 * added field, the order of fields or a cipher does not change; where that is the canonical one, it
 * is the encoded bytes.
 *
 * <pre>
 * bits 0-32   the CRC-32C of the other form, plus 1; 0 matches any request
 * bit  33     the receipt holds a digest in place of its result
 * bits 34-61  the low bits of the CRC-32C of the canonical form
 * bit  62     the two forms differ; if not, bits 34-61 are 0
 * </pre>
 */
public final class Fingerprints {
  /** Of a request that has none, since only the library can repeat it. */
  public static final long NONE = 0;

  private static final long OTHER = (1L << 33) - 1;
  private static final long DIGEST = 1L << 33;
  private static final int CANONICAL_SHIFT = 34;
  private static final long CANONICAL = (1L << 28) - 1;
  private static final long TWO_FORMS = 1L << 62;

  private Fingerprints() {}

  /** Makes one from the checksums of the two forms of a request's arguments. */
  public static long of(long otherCrc, long canonicalCrc) {
    long second = TWO_FORMS | (canonicalCrc & CANONICAL) << CANONICAL_SHIFT;
    return (otherCrc + 1) | (canonicalCrc == otherCrc ? 0 : second);
  }

  /** Whether two requests have equal arguments, as far as can be told. */
  public static boolean match(long first, long second) {
    if (other(first) == NONE || other(second) == NONE || other(first) == other(second)) {
      return true;
    }
    return ((first | second) & TWO_FORMS) != 0
        && (canonical(first) == canonical(second)
            || canonical(first) == shortOther(second)
            || shortOther(first) == canonical(second));
  }

  private static long shortOther(long fingerprint) {
    return CANONICAL & (other(fingerprint) - 1);
  }

  private static long other(long fingerprint) {
    return fingerprint & OTHER;
  }

  public static long markDigest(long fingerprint) {
    return fingerprint | DIGEST;
  }

  /** Whether a receipt no longer holds what its request returned. */
  public static boolean lacksResult(Receipt receipt) {
    return receipt.fingerprint() == Receipt.ERASED || (receipt.fingerprint() & DIGEST) != 0;
  }

  private static long canonical(long fingerprint) {
    return (fingerprint & TWO_FORMS) != 0
        ? CANONICAL & (fingerprint >>> CANONICAL_SHIFT)
        : shortOther(fingerprint);
  }
}
