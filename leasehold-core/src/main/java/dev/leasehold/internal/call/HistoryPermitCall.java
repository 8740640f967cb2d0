package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.store.Key;
import java.util.List;

/** Tells the coordinator that history is wanted, and gets the members that are too old for it. */
public final class HistoryPermitCall extends Inquiry<List<Address>> {
  public HistoryPermitCall(Router router, Key table, Completion<List<Address>> completion) {
    super(
        router,
        table,
        "the coordinator to allow history, which needs every coordinator at 0.9.0 or later",
        completion);
  }

  @Override
  void attempt() {
    Locator locator = router.context.locator();
    if (locator == null) {
      router.backOff(this);
    } else {
      asked = locator.useHistory(this::succeed);
    }
  }
}
