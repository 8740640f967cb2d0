package dev.leasehold.internal.call;

import dev.leasehold.CodecException;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.receipt.ReceiptSearch;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Receipt;
import java.nio.charset.StandardCharsets;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks an owner's word that an id was reused. The owner has only seen two encodings differ, which
 * a deploy can bring about too. This reads the receipt, and so can never make the request run.
 */
public final class EarlierReceipt {
  /** What a receipt proves of a request that does not match it. */
  public enum Verdict {
    /** It is another request. */
    OTHER,
    /** It is the same call on the same keys, with the same arguments. */
    RETRY,
    /** Nothing: a retry and another request could both differ from it in this way. */
    UNCOMPARED
  }

  /** Withholds a result that may be another procedure's. No other answer has an empty digest. */
  static final Result.ResultGone WITHHELD = new Result.ResultGone(Value.of(new byte[0]));

  private static final Value MISMATCH =
      Value.of("The key held another value".getBytes(StandardCharsets.UTF_8));

  private final Function<Receipt, Verdict> verdicts;
  private @Nullable Call search;
  private boolean isProven;

  public EarlierReceipt(Function<Receipt, Verdict> verdicts) {
    this.verdicts = verdicts;
  }

  /** Whether the receipt has been read, and is another request's. */
  boolean wasSought() {
    return isProven;
  }

  /**
   * Answers the write again: with its first outcome if the receipt is its own, and otherwise with
   * {@code reused}. The owner gave that only once the first write could be shown.
   */
  void seek(WriteCall write, Stamp stamp, Result reused) {
    if (!write.router.context.hasStore()) {
      write.router.backOff(write);
      return;
    }
    search =
        ReceiptSearch.start(
            write.router.context.store(),
            write.router.context.env.clock(),
            write.router.context.retentionMillis(),
            stamp.givenId(),
            write.keys,
            found -> write.answered(judge(stamp, found, reused)));
  }

  private Result judge(Stamp stamp, ReceiptSearch.Found found, Result reused) {
    Receipt receipt = found.receipt();
    if (receipt == null) {
      return Result.Plain.FORGOTTEN;
    }
    Verdict verdict =
        IssueTimes.match(stamp.id(), receipt.id()) ? verdictOn(receipt) : Verdict.OTHER;
    if (verdict == Verdict.OTHER) {
      isProven = true;
      return reused;
    } else if (verdict == Verdict.UNCOMPARED && receipt.effect() == Receipt.Outcome.APPLIED) {
      return WITHHELD;
    }
    // What a compare-and-set returned means nothing to another call.
    boolean isMismatch = verdict == Verdict.UNCOMPARED && receipt.effect() != receipt.outcome();
    return isMismatch
        ? new Result.Done(Receipt.Outcome.REFUSED, MISMATCH, null)
        : Receipts.replay(new Stamp(stamp.id(), true, Fingerprints.NONE), receipt, found.present());
  }

  private Verdict verdictOn(Receipt receipt) {
    if (receipt.fingerprint() == Receipt.ERASED) {
      return Verdict.UNCOMPARED;
    }
    try {
      return verdicts.apply(receipt);
    } catch (CodecException cannotBeWrittenAgain) {
      return Verdict.UNCOMPARED;
    }
  }

  void cancel() {
    if (search != null) {
      search.cancel();
    }
  }
}
