package dev.leasehold.internal.call;

import dev.leasehold.store.Key;
import dev.leasehold.store.TimerQuery;

/** Reads a page of timers from the store. */
public final class TimerListCall extends Inquiry<TimerQuery.Page> {
  private final TimerQuery query;

  public TimerListCall(
      Router router, Key key, TimerQuery query, Completion<TimerQuery.Page> completion) {
    super(router, key, Waits.STORE, completion);
    this.query = query;
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
    } else if (router.context.store().keepsTimers()) {
      asked = router.context.store().readTimers(query, this::heard);
    } else {
      router.end(this);
      completion.fail(new UnsupportedOperationException("This store cannot keep timers"));
    }
  }

  private void heard(TimerQuery.Page page) {
    if (!router.context.isAbandoned()) {
      succeed(page);
    }
  }
}
