package dev.leasehold.internal.call;

import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;

/** Asks the store for a page of a table. It takes no key, and no owner hears of it. */
public final class ScanCall extends Inquiry<Scan.Page> {
  private final Scan scan;

  public ScanCall(Router router, Scan scan, Completion<Scan.Page> completion) {
    super(router, new Key(scan.table(), scan.prefix() + "*"), Waits.STORE, completion);
    this.scan = scan;
  }

  @Override
  long bytes() {
    return Scan.PAGE_BYTES;
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
      return;
    }
    try {
      asked = router.context.store().scan(scan, this::succeed);
    } catch (UnsupportedOperationException e) {
      router.end(this);
      completion.fail(e);
    }
  }
}
