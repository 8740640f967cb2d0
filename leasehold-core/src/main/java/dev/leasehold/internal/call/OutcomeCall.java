package dev.leasehold.internal.call;

import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.receipt.ReceiptSearch;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the store what became of a request id. */
public final class OutcomeCall extends Inquiry<RequestOutcome> {
  private final RequestId id;
  private final List<Key> keys;
  private @Nullable RequestOutcome found;

  public OutcomeCall(
      Router router, RequestId id, List<Key> keys, Completion<RequestOutcome> completion) {
    super(router, keys.get(0), Waits.STORE, completion);
    this.id = id;
    this.keys = keys;
    found = RecordedIds.isAppliedTo(id, keys) ? RequestOutcome.APPLIED : null;
  }

  @Override
  void attempt() {
    if (found != null) {
      succeed(found);
    } else if (!router.context.hasStore()) {
      router.backOff(this);
    } else {
      asked =
          ReceiptSearch.start(
              router.context.store(),
              router.context.env.clock(),
              router.context.retentionMillis(),
              id,
              keys,
              result -> {
                // A recorded write may have been a transaction with these keys too.
                boolean provesNothing =
                    result.outcome() == RequestOutcome.NOT_SO_FAR && RecordedIds.isMarked(id);
                found = provesNothing ? RequestOutcome.UNKNOWN : result.outcome();
                if (hasEnded()) {
                  return;
                } else if (result.waitNanos() > 0) {
                  router.pause(this, result.waitNanos());
                } else {
                  attempt();
                }
              });
    }
  }
}
