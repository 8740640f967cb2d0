package dev.leasehold.internal.call;

import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;

/**
 * Reads a key from the store, and takes no part in its ownership. It is not linearizable: it can
 * show a write that the key's owner does not show yet.
 */
public final class PeekCall extends Inquiry<Value> {
  public PeekCall(Router router, Key key, Completion<Value> completion) {
    super(router, key, Waits.STORE, completion);
  }

  @Override
  void attempt() {
    if (router.context.hasStore()) {
      asked = router.context.store().read(key, reading -> heard(Value.of(reading.row().value())));
    } else {
      router.backOff(this);
    }
  }

  private void heard(Value value) {
    if (!router.context.isAbandoned()) {
      succeed(value);
    }
  }
}
