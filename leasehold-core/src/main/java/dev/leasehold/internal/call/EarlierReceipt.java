package dev.leasehold.internal.call;

import dev.leasehold.CodecException;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.ReceiptSearch;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.store.Call;
import dev.leasehold.store.Receipt;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a retry from a reused id by the fingerprints that earlier releases stored. An owner
 * compares only today's, since a request has room for no more. This reads the receipt, and so can
 * never make the request run.
 */
public final class EarlierReceipt {
  private final Supplier<List<Long>> fingerprints;
  private @Nullable Call search;

  public EarlierReceipt(Supplier<List<Long>> fingerprints) {
    this.fingerprints = fingerprints;
  }

  boolean wasSought() {
    return search != null;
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
            stamp.id(),
            write.keys,
            found -> write.answered(judge(stamp, found, reused)));
  }

  private Result judge(Stamp stamp, ReceiptSearch.Found found, Result reused) {
    Receipt receipt = found.receipt();
    if (receipt == null) {
      return reused;
    }
    try {
      return fingerprints.get().stream()
          .map(earlier -> new Stamp(stamp.id(), stamp.supplied(), earlier))
          .map(earlier -> Receipts.replay(earlier, receipt, found.present()))
          .filter(result -> !(result instanceof Result.Reused))
          .findFirst()
          .orElse(reused);
    } catch (CodecException noEarlierReleaseCouldSendIt) {
      return reused;
    }
  }

  void cancel() {
    if (search != null) {
      search.cancel();
    }
  }
}
