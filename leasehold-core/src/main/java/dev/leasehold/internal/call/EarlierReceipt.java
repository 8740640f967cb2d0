package dev.leasehold.internal.call;

import dev.leasehold.internal.call.PendingCall.Step;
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

    /** It is a retry, but its procedure's result has another codec than the first one had. */
    RETRY_WITH_OTHER_RESULT,
    /** Nothing: a retry and another request could both differ from it in this way. */
    UNCOMPARED
  }

  /** Withholds a result that may be another procedure's. No other answer has an empty digest. */
  static final Result.ResultGone WITHHELD = new Result.ResultGone(Value.of(new byte[0]));

  /** The same for a receipt that does not keep its call. No digest is that short. */
  static final Result.ResultGone ONLY_SUMS = new Result.ResultGone(Value.of(new byte[1]));

  /** Withholds a result that the caller would misread. */
  static final Result.ResultGone OTHER_CODEC = new Result.ResultGone(Value.of(new byte[2]));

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
    write.await(Step.AWAITS_RECEIPT, this::cancel);
    search =
        ReceiptSearch.start(
            write.router.context.store(),
            write.router.context.env.clock(),
            write.router.context.retentionMillis(),
            stamp.givenId(),
            write.keys,
            found -> {
              write.goOnFrom(Step.AWAITS_RECEIPT);
              write.answered(judge(stamp, found, reused));
            });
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
      boolean hasSums = receipt.fingerprint() != Receipt.ERASED && !Fingerprints.isNone(receipt);
      return receipt.call() == null && hasSums ? ONLY_SUMS : WITHHELD;
    } else if (verdict == Verdict.RETRY_WITH_OTHER_RESULT
        && receipt.effect() == Receipt.Outcome.APPLIED) {
      return OTHER_CODEC;
    } else if (verdict == Verdict.UNCOMPARED && receipt.fingerprint() != Receipt.ERASED) {
      return unapplied(stamp, receipt);
    }
    return Receipts.replay(
        new Stamp(stamp.id(), true, Fingerprints.NONE), receipt, found.present());
  }

  /**
   * The first request's refusal may be no answer to this one. {@link
   * dev.leasehold.UnverifiedRetryException} would be taken for a success.
   */
  private static Result unapplied(Stamp stamp, Receipt receipt) {
    String reason =
        "The first request under the id %s %s. This call did not run, and may or may not be the same request"
            .formatted(
                stamp.givenId(),
                receipt.effect() == Receipt.Outcome.REFUSED ? "was refused" : "failed");
    return new Result.Done(
        Receipt.Outcome.FAILED, Value.of(reason.getBytes(StandardCharsets.UTF_8)), null);
  }

  private Verdict verdictOn(Receipt receipt) {
    if (receipt.fingerprint() == Receipt.ERASED) {
      return Verdict.UNCOMPARED;
    }
    try {
      return verdicts.apply(receipt);
    } catch (RuntimeException | Error cannotBeCompared) {
      // An application's codec has met another build's bytes, on the engine's thread.
      return Verdict.UNCOMPARED;
    }
  }

  private void cancel() {
    if (search != null) {
      search.cancel();
    }
  }
}
