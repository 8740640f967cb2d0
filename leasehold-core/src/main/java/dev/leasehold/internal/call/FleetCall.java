package dev.leasehold.internal.call;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.List;

/** Asks the coordinator which members have a lease. */
public final class FleetCall extends Inquiry<List<Member>> {
  private final FleetList.Asker asker = this::succeed;

  public FleetCall(Router router, Key key, Completion<List<Member>> completion) {
    super(router, key, "the coordinator", completion);
  }

  @Override
  void attempt() {
    asked = () -> router.fleet.forget(asker);
    router.fleet.list(asker);
  }
}
