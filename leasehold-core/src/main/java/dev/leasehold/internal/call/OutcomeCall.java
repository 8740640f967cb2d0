package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.receipt.ReceiptSearch;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks the store what became of a request id. */
public final class OutcomeCall extends PendingCall {
  private final RequestId id;
  private final List<Key> keys;
  private final Completion<RequestOutcome> completion;
  private @Nullable Call search;
  private @Nullable RequestOutcome found;

  public OutcomeCall(
      Router router, RequestId id, List<Key> keys, Completion<RequestOutcome> completion) {
    super(router, keys.get(0));
    this.id = id;
    this.keys = keys;
    this.completion = completion;
  }

  @Override
  void attempt() {
    if (found != null) {
      router.end(this);
      completion.succeed(found);
    } else if (!router.context.hasStore()) {
      router.backOff(this);
    } else {
      search =
          ReceiptSearch.start(
              router.context.store(),
              id,
              keys,
              (outcome, waitNanos) -> {
                found = outcome;
                if (hasEnded()) {
                  return;
                } else if (waitNanos > 0) {
                  router.pause(this, waitNanos);
                } else {
                  attempt();
                }
              });
    }
  }

  @Override
  Ask ask(Member owner) {
    throw new IllegalStateException("A search is never forwarded");
  }

  @Override
  void answered(Result result) {
    throw unexpected(result);
  }

  @Override
  void ended() {
    if (search != null) {
      search.cancel();
    }
  }

  @Override
  String awaited() {
    return Waits.STORE;
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
