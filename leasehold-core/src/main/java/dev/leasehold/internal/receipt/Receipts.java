package dev.leasehold.internal.receipt;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** What a receipt, or the lack of one, says about a request. */
public final class Receipts {
  private static final Value ERASED_REASON =
      Value.of("The reason was erased with the key".getBytes(StandardCharsets.UTF_8));

  private Receipts() {}

  /** Returns a request's receipt if the row holds it. The store's archive may have it otherwise. */
  public static @Nullable Receipt inRow(Row row, RequestId id) {
    return row.ledger().length == 0
        ? null
        : Ledger.decode(row.ledger(), Value.of(row.value())).inRow(id);
  }

  /** Returns the ids of the receipts that a row holds. */
  public static Set<RequestId> idsInRow(Row row) {
    return row.ledger().length == 0
        ? Set.of()
        : Ledger.decode(row.ledger(), Value.of(row.value())).idsInRow();
  }

  /**
   * Returns the answer to a request that has a receipt.
   *
   * @param present the key's newest value, which may still be what an update returned
   */
  public static Result replay(Stamp stamp, Receipt receipt, Value present) {
    if (!IssueTimes.match(stamp.id(), receipt.id()) || !asksAlike(stamp, receipt)) {
      return new Result.Reused(receipt.effect());
    }
    Value kept = Value.of(receipt.result());
    if (!Fingerprints.lacksResult(receipt)) {
      return new Result.Done(receipt.outcome(), kept, null);
    }
    if (receipt.outcome() != Receipt.Outcome.APPLIED) {
      return new Result.Done(receipt.outcome(), ERASED_REASON, null);
    }
    return isDigestOf(kept, present)
        ? new Result.Done(receipt.outcome(), present, null)
        : new Result.ResultGone(kept);
  }

  /** If not, the caller compares the two, since only it has the argument's codec. */
  private static boolean asksAlike(Stamp stamp, Receipt receipt) {
    if (stamp.call() != null && receipt.call() != null) {
      return Arrays.equals(stamp.call(), receipt.call());
    }
    return Fingerprints.isNone(receipt)
        ? !stamp.isUnproven()
        : Fingerprints.match(stamp.fingerprint(), receipt.fingerprint());
  }

  /**
   * Returns a write's result as its receipt keeps it. The stores and all releases take {@link
   * Receipt#mismatch} for a write that changed nothing. If a user's code has returned those very
   * bytes, they get the header of a time to live, which every reader of a result strips.
   */
  public static byte @Nullable [] keptResult(Ask.Write write, Value result) {
    if (!Arrays.equals(result.bytes(), Puts.NO.bytes())) {
      return result.bytes();
    }
    History.Kind kind = write.cause().kind();
    boolean isUsers = kind == History.Kind.UPDATE || kind == History.Kind.PROCEDURE;
    return (isUsers ? result.expiringAt(ExpiryHeader.NEVER - 1) : result).bytes();
  }

  /** Whether a request for which the look-up found nothing is too old to be run. */
  public static boolean isTooLate(
      Stamp stamp, Store.Lookup lookup, long wallMillis, long retentionMillis) {
    return Finding.of(stamp.id(), lookup, wallMillis, retentionMillis).mayBeForgotten()
        || isPastRetention(stamp, wallMillis, retentionMillis);
  }

  /** The store's horizon lags after an outage, so the owner's clock can also rule a retry out. */
  static boolean isPastRetention(Stamp stamp, long wallMillis, long retentionMillis) {
    return stamp.supplied() && stamp.id().issuedAtMillis() < wallMillis - retentionMillis;
  }

  public static RequestOutcome outcome(Receipt.Outcome stored) {
    return switch (stored) {
      case APPLIED -> RequestOutcome.APPLIED;
      case REFUSED -> RequestOutcome.REFUSED;
      case FAILED -> RequestOutcome.FAILED;
    };
  }

  /** A time to live is no part of a result, but the digests that 0.6.0 stored cover it. */
  public static boolean isDigestOf(Value digest, Value result) {
    byte[] bytes = result.bytes();
    return digest.bytes() != null
        && bytes != null
        && (Arrays.equals(digest.bytes(), digest(ExpiryHeader.strip(bytes)))
            || (result.expires() && Arrays.equals(digest.bytes(), digest(bytes))));
  }

  /** Returns the receipt with a digest in place of its result. */
  static Receipt digested(Receipt receipt) {
    byte[] result = receipt.result();
    return result == null
        ? receipt
        : new Receipt(
            receipt.id(),
            Fingerprints.markDigest(receipt.fingerprint()),
            receipt.outcome(),
            digest(ExpiryHeader.strip(result)),
            receipt.proof(),
            receipt.call());
  }

  /** Two checksums with different polynomials, which processors compute at memory speed. */
  private static byte[] digest(byte[] bytes) {
    CRC32C first = new CRC32C();
    CRC32 second = new CRC32();
    first.update(bytes);
    second.update(bytes);
    return ByteBuffer.allocate(3 * Integer.BYTES)
        .putInt(bytes.length)
        .putInt((int) first.getValue())
        .putInt((int) second.getValue())
        .array();
  }
}
