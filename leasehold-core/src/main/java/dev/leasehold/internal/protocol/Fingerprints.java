package dev.leasehold.internal.protocol;

import dev.leasehold.store.Receipt;

/**
 * The 64 bits by which a retry is told from another request under the same id. They are stored.
 *
 * <p>Two requests match if they share a checksum. That of the canonical bytes, whose sets and maps
 * are sorted, is the same in every release. Those up to 0.8.0 stored a second where the {@link
 * FormMark} now is.
 *
 * <pre>
 * bits 0-32   the mark, or another CRC-32C plus 1; 0 matches any request
 * bit  33     the receipt holds a digest in place of its result
 * bits 34-61  the low bits of the CRC-32C of the canonical bytes
 * bit  62     bits 34-61 are in use; if not, the other checksum is the canonical one
 * bit  63     part of the mark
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

  static long ofCanonical(long crc) {
    return TWO_FORMS | (crc & CANONICAL) << CANONICAL_SHIFT;
  }

  /** Whether one of a fingerprint's checksums is this one. */
  public static boolean holdsSum(long fingerprint, long crc) {
    return match(fingerprint, crc + 1);
  }

  /** Whether two requests have equal arguments, as far as can be told. */
  public static boolean match(long first, long second) {
    if (other(first) == NONE || other(second) == NONE || other(first) == other(second)) {
      return true;
    }
    return ((first | second) & TWO_FORMS) != 0
        && (canonical(first) == canonical(second)
            || hasOtherSum(second, canonical(first))
            || hasOtherSum(first, canonical(second)));
  }

  private static boolean hasOtherSum(long fingerprint, long sum) {
    return !FormMark.isIn(fingerprint) && shortOther(fingerprint) == sum;
  }

  private static long shortOther(long fingerprint) {
    return CANONICAL & (other(fingerprint) - 1);
  }

  private static long other(long fingerprint) {
    return fingerprint & OTHER;
  }

  /** Whether a receipt was stored with {@link #NONE}, and has not been erased since. */
  public static boolean isNone(Receipt receipt) {
    return (receipt.fingerprint() & ~DIGEST) == NONE;
  }

  public static long markDigest(long fingerprint) {
    return fingerprint | DIGEST;
  }

  /** Whether a receipt no longer holds what its request returned. */
  public static boolean lacksResult(Receipt receipt) {
    return receipt.fingerprint() == Receipt.ERASED || (receipt.fingerprint() & DIGEST) != 0;
  }

  static long canonical(long fingerprint) {
    return (fingerprint & TWO_FORMS) != 0
        ? CANONICAL & (fingerprint >>> CANONICAL_SHIFT)
        : shortOther(fingerprint);
  }
}
